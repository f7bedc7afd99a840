# The fault test, as the manual described it at efa92482

    ./x chaos --seconds 1800 --seed 1

This runs three real nodes with four worlds under about 4,000 calls a second, makes them fail, records
what every client sent and received, and checks that record against each promise. A failed run keeps
its record and the nodes' logs. The checker (`chaos/src/check`) was written from the documents and the
public protocol, and shares only the wire encoding with the server.

## How a history is checked

The test's module, `tests/modules/witness`, adds a *deed* to a hash chain in every transaction that
commits: its position, time and caller, what it was asked, and what it read. A client copies the chain
out as it grows. The checker replays it on a plain model, which gives the answer to every query at every
position, and then looks up each thing that a client was told.

A tenth of the calls write rows, an index entry, a counter, an event and perhaps a timer, and then fail,
panic or loop. Some players use the real client. Others speak the protocol themselves, half of them as older clients, or call over HTTP
with and without keys, and ask again about calls that have been answered. Others keep to one node
whatever befalls it, and query it.

## The promises, and the check for each

| Check | Promise | What must hold in the record |
|---|---|---|
| `1 durable-before-visible` | Nothing is visible until it is durable on the primary and a replica | While two nodes are stalled, paused or dead, or one that is known to be the primary is and has no successor, or one is dead and another has no seat, no reply, view, query, status or log line shows the position of a call sent meanwhile |
| `2 nothing-lost` | Acknowledged transactions survive | Every committed reply is in the chain, with its position and digest. The chain, as copied through the whole run, never forks |
| `3 serial` | Effects equal running one at a time, in log order | Each deed read what the model says, failed calls included. Each was sent by a client, and ran as that client |
| `4 copies-agree` | Every copy has the same hash at a position | In statuses taken 40 times a second, equal positions have equal hashes of state and receipts |
| `5 positions-rise` | A client's positions only increase | In welcomes and updates, across connections |
| `6 one-primary` | At most one primary in an epoch; no write is half-applied | No two nodes claim one epoch, nor do two machines of one name. Half a write would fail `serial` |
| `7 no-trace` | A failed transaction leaves nothing | It has no deed, and the deeds' counter has no gap. Its rows, index entries, timers and events would fail `serial`, `views-exact`, `timers` and `events-once` |
| `8 run-once` | A retry runs at most once, and gets the first outcome | No call has two deeds, or two different answers |
| `9 views-exact` | A view equals its queries at one position | After every update, each query's rows are the model's. One is a join, and one is under a visibility rule |
| `9 view-before-reply` | A call's effects come before its reply | At each reply the view has reached the call's position |
| `10 catch-up-first` | A node with an old, empty or damaged disk, or one that has rebooted, catches up before it votes or answers | Even its local queries see all that was seen before it started. A vote cast too soon would fail `nothing-lost` |
| `refused-never-runs` | `NeverRuns`, a first attempt's refusal, a 429 and a 503 mean that it did not run | Such a call has no deed |
| `session-order` | A session's calls run in order | Their positions rise |
| `real-time-order` | (Follows from 3 and 5) | A call runs after every position that anyone had seen when it was sent |
| `fresh-reads` | A query sees every earlier acknowledged write, and a welcome is as recent | Its position is at least the highest that anyone had seen when it was asked |
| `queries-exact` | A query reads the state at the position that it names | Its rows are the model's |
| `events-once` | Events are never merged or dropped silently | Each update has exactly the events since the last, in order, unless it says that it is a reload |
| `timers` | A timer fires once, a repeating one does not drift, and a failing one is not tried again | Every ring was due, at exactly the time set or on its beat. At the end none is left |
| `presence` | Connect and disconnect reducers run, also for the players of a dead node | A player arrives before being welcomed, arrivals and leavings alternate, and at the end all have left |
| `time-never-goes-back` | Assigned time never goes back | Along the chain |
| `restores-exact` | A restored world is the old one at that position, and a fork lacks nothing | With `--operator`: its hash, rows and newest deeds are the record's there. It opens beyond every position seen, its chain carries on, and each player who was present leaves once |
| `revoked-stays-revoked` | No node accepts a revoked token | With `--operator`: the last eight, each of which had worked, are tried on every node over and over |
| `arguments-exact` | A call is read as it was meant, whatever an upgrade does to its parameters | With `--lives`: each entry has its payment's payer and payee |
| `floats-exact` | A float goes in and comes out bit for bit | With `--lives`: each entry has its payment's two floats, in every query, view and restore |
| `guests-kept-out` | A player cannot read what is private or hidden, or act as an administrator | With `--lives`: each of a guest's 17 attempts is refused, or gives no rows |
| `protocol` | Nodes keep to `PROTOCOL.md` and `HTTP.md` | No unreadable message, patch to a missing row, lost session, or error that a fault does not explain |
| `no-crash` | No fault stops a node or a copy | No process ends by itself or disobeys SIGTERM, and no copy says `stopped` |
| `liveness` | Progress is owed when two sound copies, or all three, can talk | Every world commits within 10 s during such a fault. Within 30 s of mending, every copy has caught up, every node answers `/v1/ready`, and every call is settled. For calls, and the operator's commands, that is counted from the last mending, or from when they were asked for if that was later |

The report says how many things each check examined, and `not tested` if there were none.

**Not checked here.** How quick a failover is, and overload and throttling (`./x bench`). Expiry of
receipts, wrong clocks, a full disk, corrupted memory, quotas, upgrades that fail, poison inputs, scrubbing, a stuck executor, and
two harmed copies (the simulator, and the tests of each crate). Killing a process does not lose what it wrote and had not flushed: that takes the simulator,
or real power cuts on other machines. Promise 6 and promise 4 are checked only as often as a status is taken.

## The faults

Episodes are dealt from a shuffled deck, which takes about two minutes. `--only TEXT` picks some by name.

- **Processes:** kill one, two or all; SIGTERM each in turn; pause one or two; reboot one or all, which
  also erases the mark.
- **Disks:** stall the primary's, both replicas' or all; wipe one, roll one back or flip its bits, also
  while all reboot; and have an old or empty disk meet a lagging copy while the only good one is cut off.
- **Links:** cut a node from its peers, or from clients too; cut only what it sends, or what it hears; cut
  one link, or all.
- **Others:** failovers on request, a publish, and a storm of faults with no time to recover between them.

After each, everything is mended and every node must answer `/v1/ready`, which is how
[GUARANTEES.md](../../docs/reference/guarantees.md) defines having caught up. So at most one copy ever lacks data. Nodes take
snapshots and trim their logs many times a minute, so a copy that falls behind needs a transfer.

As root, the test moves into a network namespace of its own, where nftables drops a cut link's packets.
Otherwise, or with `--proxy`, each link runs through a TCP proxy that goes silent. It needs Linux.

## A fleet

    ./x chaos --fleet --seconds 600

This runs ten worlds on six nodes, three of which joined, with a grace period of 2 s. Besides the faults of one process or disk:

- A machine is lost until its copies have been rebuilt elsewhere, and then returns with its old ones.
- A node is drained; or drained while every node reboots; or drained and resumed in quick succession.
- A node is drained and retired, and a new one joins and takes its share.
- Two of the directory's voters are killed. Every world that has two others must go on committing.

Other nodes are killed, paused and stalled in the middle of each move. Every repair and drain must end within 30 s, and after
each episode so must every move. The checks are the same. A 307 counts as a refusal. `durable-before-visible` is tested only while
two of a world's voters are paused, and links are not cut: those are left to three nodes, and to the simulator.

## Whole machines

    ./x chaos --machines --seconds 600          # with or without --fleet

This adds episodes to either deck, for what [REPLICATION.md](../../docs/internals/replication.md) and [RECOVERY.md](../../docs/operate/recovery.md) promise.
`--only machines` deals them alone.

| Episode | What must hold, besides every check above |
|---|---|
| Each node is rebooted in turn, or given an empty disk. The next goes down the moment that the last answers `/v1/ready` | Every world commits while each node is down |
| A machine is replaced under its name. Later the old one is back in its place, with its own disk and mark, and finds only a peer that lags | Nothing commits until the third node is back |
| The old machine runs beside the new one, either restarted or woken from a pause, while other nodes fail | Every world commits. Clients call, query and poll both machines |
| One machine is gone for good, and another reboots | Nothing commits until one `reprise node lost`, and then every world does. The seat is given up, and the third node can reboot. The lost disk makes its node exit, and a new machine takes the name |
| One bit is flipped in each node's log, among recent committed entries, and all reboot | Nothing is lost, and no operator is needed |

"Nothing commits" is checked only on three nodes, since a fleet's worlds may have moved. A node that takes a lost one's
name has no copies at first, so a 307 counts as a refusal.

## An operator

    ./x chaos --operator --seconds 600          # with or without --fleet

The nodes then have an archive, and an operator works all through the faults:

- **Upgrades.** Every two seconds or so, three of the worlds are given one of three editions of the module. The rules are
  the same, but columns, indexes and a table come and go, and one switch has a migration function. Every check applies across
  them, and a view may be dropped only by that switch.
- **Restores.** Four worlds are forked, or restored to some earlier position, into the same failing cluster. A restore
  that is cut short is run again, and must succeed in the end. By then the archive must have no gap.
- **Tokens** are issued, used on every node, and revoked.
- **Read copies** come and go, in a fleet, and serve the same clients.

## One name, many worlds

    ./x chaos --lives --seconds 600

Here three nodes with an archive have one world under test, `ledger`, whose clients outlive it. They make about 100 payments a second, each with two random floats.
Callers over HTTP ask again under keys of some upgrades or worlds ago. Players on the real client watch the whole ledger, and go away for seconds.
An upgrade swaps the reducer's parameters about once a second. A guest asks for what it may not have, and sends rubbish.

| Episode | What may be lost |
|---|---|
| The world is deleted and published anew | Everything, and nothing of it may come back |
| It is deleted and restored under its name, also with a crash during each command | Nothing, and keys still have their first outcomes |
| Either of those while a node is dead, or is paused and holds deletes and imports for the old world, with its nonce and without | The same |
| A node misses some payments, the other two lose their disks, and the loss is accepted | Only what was acknowledged after that node last answered |
| A poison input stops every copy, and the world is rewound, also with a crash meanwhile. Only `target/debug/reprise-chaos` deals this, since a release has no such input | Nothing |
| A kill, a pause, a wipe or a storm, among the upgrades | Nothing |

After each the operator reads the ledger, forks it, and restores it to the position of that reading. Each of those steps is owed within 30 s.

Every payment adds an entry to a hash chain. Each reading of the whole ledger, by a query, a view, a fork or a restore, must be one chain, the same as any other at its position. It must have every
payment that was acknowledged at or before that position and not given up, each once. Positions must rise from world to world. The checks that need the witness's chain are not tested.

## A cluster on other machines

Record from a machine that will not fail, cause the faults yourself, and mend them before the time is up.

    ./x chaos module witness.wasm       # where there is a compiler
    reprise-chaos record --urls http://a:7001,http://b:7001,http://c:7001 --token TOKEN \
        --module witness.wasm --seconds 300 --out DIR
    reprise-chaos check DIR

Add `--fleet` for more than three nodes, and name them all. `--archive`, with the nodes' archive, adds the operator, who needs
`reprise` beside the recorder, and a compiler or `REPRISE_MODULES`. The recorder does not know of the faults, so `durable-before-visible` and `catch-up-first` are not
tested, and liveness is judged only at the end. `reprise-chaos show FILE` prints one file of a record.

## Showing that it can fail

`cargo test -p reprise-chaos` tells a lie in an honest record for every check. To try a planted bug:

    cargo build --profile planted --features reprise-types/planted --bin reprise --bin reprise-chaos
    REPRISE_PLANTED=lose-receipt target/planted/reprise-chaos

[The journal](../../journal/decisions/fault-test.md) says which ones it catches.
