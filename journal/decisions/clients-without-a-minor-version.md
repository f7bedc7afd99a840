# Clients without a minor version

## The problem

About 250 lines of the gateway, the views and the world, and 600 of tests, served clients that do not send `?minor=1`. Two of their faults could not be mended (Q9 and N53).
The plan was to delete all that and refuse such a client at the door. But PROTOCOL.md of efa92482 opens with a URL that has no `minor`, and calls it optional in its last section.
So a program that follows that page looks exactly like a library of dce1050, and it must keep working.

## Options

| Option | Programs from the page | Old libraries |
|---|---|---|
| Refuse at the door | All that omit `minor` break | Told to update |
| Serve them as any other client | All work | The Rust one can send a call that it packed for another form of the reducer, which then runs with the wrong meaning |
| Tell them apart by their headers, or by a ping in the hello's frame | Nothing tells the Rust library apart, and the page invites a program to ping so | |
| **Serve them, and say "update" where an old library would go wrong** | They work, but for three cases | Told to update in those cases |

The three cases are in `gateway/src/unversioned.rs`: the session has expired; a call after a resume also fits a former form of its reducer; one spoilt query holds up a view of several.
Closing at `session_expired` replaces the counting of attempts that caused N53, since only that error makes an old library open a second session.

## What is given up

Such a client now gets `resumed` as any other does. It never loads a resumed view again, so a row from a copy that ended before it was caught wrong stays until it changes.

## The libraries of efa92482

All three send `minor=1`. That release's fault test, against this node, held every promise for its Rust library. It fails only for the two raw sockets of each world that imitate a library of dce1050 and demand that no view is resumed.

## What only looks deletable

`FormerReducers` is in the receipts' hash, with its `unrecorded_until`. A snapshot's flag for each session was read and dropped.

## Refused at the door, after all

At revision 8 such a client is closed at its hello, with `unsupported_version` and the remedy, and `gateway/src/unversioned.rs` has gone. The protocol's page of f116f0ee opens with `?minor=1`, and said that a client without it would be closed in the middle of play. Failing at the first connection is the better of the two, and the step is one parameter. Minor 1 is still served as that page describes it, so the branch that withholds `TakesHashes` stays.
