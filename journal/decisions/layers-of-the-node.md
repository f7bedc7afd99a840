# Layers in the node, and an API apart from the gateway

## The problem

Two parts were hard to enter although their files were short. `Gateway` had 203 methods in 38 files, and the 2,600 lines that served HTTP could reach every socket.
In `node`, 65 of 91 files were one circle of imports, so no part could be read or tested without the rest.

## What was done

**Folders first.** Sorting the replicator's files into `commit/`, `peers/`, `state/`, `backup/`, `copy/` and `fleet/` showed the jobs, but left 62 of 93 files in the circle.
It also forced the `Replicator`'s fields to be visible to the whole crate, since its methods now lay outside its module. That was a step back.

**Then the circle.** Counting the imports between folders showed that only two files closed it. The messages imported their payloads from the parts that sent them,
and the shared `Host` imported its fields' types from the parts that used them. Three files each held a message, some shared state, a part of a copy and a method of
the replicator, all about one subject. Splitting those by layer, and not by subject, gave seven folders that each use only those below.
The largest circle is now 9 files of 105, and each that is left is a module with its own children. `node/tests/layers.rs` keeps it so.
The price is that deleting a world is now told in three files.

**The API.** Three designs were weighed, and only the last was built.

| Design | For | Against |
|---|---|---|
| An actor of its own | It could run on another thread | Each world's status and catalog would be sent twice, both shells would change, and HTTP calls would leave the gateway's admission control |
| A trait in front of the whole gateway | The least code | The API needs the directory and the effects while it holds the gateway, and answering a socket could call back into it |
| Borrowed parts, and answers as data | No call comes back in, and the requests' code is unchanged | A struct of eleven references is made for each event that concerns a request |

So `api` sees a `Host` of 13 methods and a `Route` of 18. A call on a WebSocket does not pass through it.
A request is still one struct that starts again from the top at each event. A small state machine for each kind was not built.

## How we know that nothing changed

The simulator's trace hash, which covers every message and its time, was the same before and after each move: 40 seeds for the crates and the names, and 60 for these two.
