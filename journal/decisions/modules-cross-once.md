# A module crosses a link once, and a rollout keeps to the nodes' pace

## The problem

In the night of 30,000, a rollout of one module of 378 kB to 2,459 worlds sent 4.9 GB, and held calls for up to 11 s (K8-19). That the bytes were the module's had only been inferred.

[`rollout.py`](modules-cross-once/rollout.py) counts them by socket. It publishes to 400 idle worlds on six nodes, 108 at once, which is the night's 18 for each node. Four probes write to other worlds meanwhile.
The nodes shared four cores of a busy machine, so its bytes can be trusted and its waits only compared.

| Where the module went, for each world | Times its size | On twelve nodes |
|---|--:|--:|
| A node with no copy passes the publish on by HTTP | 0.45 | 0.75 |
| A replica forwards the proposal, and the primary appends it to two replicas | 2.9 | 2.9 |
| The archive: a segment of the log, and a snapshot that held **both** modules, all compressed to a third | 1.1 | 1.1 |
| In all, beside the caller's own upload | 4.4 | 4.8 |

The last column scales the first row by the share of nodes that have no copy, and agrees with the night's five. The directory carries none. Each node compiles the module once, in 1.6 core-seconds.
A match's module goes from its lender to its primary, and then in two appends.

The limit for the network is one module for each node: 4.5 MB. For the waits there is none, since an upgrade that converts no rows need hold no call.

## What each change gains

Three runs of each, in turn. Waits are the probes' slowest 1%, and their longest.

| | Peer links, MB | Passed on, MB | Archive, MB | Replicators, core-s | Waits, ms | Rollout, s |
|---|--:|--:|--:|--:|---|--:|
| Before | 441; 431; 432 | 63; 73; 68 | 172; 167; 171 | 26; 23; 25 | 992 and 1,598; 989 and 2,289; 1,355 and 3,362 | 18; 16; 19 |
| By hash, on links and by HTTP | 24; 22; 23 | 1.4; 1.0; 0.3 | 172; 171; 172 | 13; 15; 16 | 1,107 and 1,640; 832 and 1,560; 946 and 2,229 | 16; 15; 17 |
| Also paced, and saved after the switch | 18; 15; 17 | 1.8; 1.4; 1.8 | 112; 112; 103 | 15; 15; 15 | 234 and 437; 198 and 255; 207 and 293 | 13; 12; 13 |

The last two changes were timed together. The archive's column is the snapshot's gain. The waits are the pace's: with the second build and only six publishes at once, they were 85 and 115 ms (one run, 200 worlds).

On twelve machines, the longest wait in the rollout fell from 7.7 s to 0.6, its time from 22 s to 17, and its bytes beyond the calm rate from 4.6 GB to about 0.7.
That is one night each, on different machines, and the second had other changes too. It leaves out one generator, whose own network was full.

**Our wrong guess was that the bytes made the waits.** On loopback, taking 95% of them away hardly changed the waits. An upgrade still costs each copy about 10 ms of the replicator's thread, in a build without LTO, and about as much again in jobs and gateways.
No function has over 5% of that. With 18 publishes a node it all queued at once, as the compiler finished.

## By hash, on a link

`node/src/peers/modules.rs` cuts an encoded message around its module. The first takes the bytes across, both ends keep them, and later ones in either direction have the hash. Logs, entries and the archive are as they were.

| Option | Why not |
|---|---|
| An input that names a module | A log would no longer replay by itself |
| A cache in the TCP connection, whose two ends can never differ | The core has cut most large messages into parts by then, and the simulator would not run it |
| A field for the module in each kind of message | Entries are opaque to replication, and five kinds carry one |
| Cutting any large message where its content says | It would also cover a template's rows, but hashes every byte on the replicator's thread. Finding a preamble and comparing costs far less |
| Naming a module only once the peer has said that it holds it | A rollout's first publishes all leave within one round trip: about 200 MB in the night |
| Telling every peer what a node holds, so that it crosses once for each node | It saves a few MB of 18, and tells a confined reader of other worlds' modules |

None of those was built. So the sender assumes that its first message will arrive. If it is wrong, the receiver treats the message as lost, which every sender already bears, and says what it lacks.
A node also says so when it drops a module to make room. A module of over 1 MiB crosses in parts, and the messages that name it wait behind it.
A kept module is checked before each use, since one flipped bit would spoil every repeat.

## By hash, over HTTP

A node that passes on a publish, and `reprise publish` to many worlds, first send only the header `reprise-module`. A node that lacks it answers 412, having done nothing. An earlier release finds an empty module, and refuses it before anything is logged.
The command used to upload the module twice for each world. A node keeps a module for its caller alone, or a tenant who knew a hash could publish another's module and read it back.
A node streams a body of over 2 MiB, and so passes that on whole unless its caller has named it.

## The pace

A node begins three of a caller's upgrades at once (`server/src/front/http/upgrade_turns.rs`). Each takes about four commits, and waits until every copy within reach has run it, so the pace follows the lag of all three nodes with no rule of its own.
An upgrade counts for a second at most, so a long conversion or a world without a majority holds up no other.

A signal such as the spacing of writes was not tried: it comes only after the first burst has queued. Pacing in the command would not reach a studio's own tools, or the benchmark.
Two at once would by estimate take the night 26 s. Four would bring the replicator near to full.

## The snapshot

A second module takes an idle world's log past the size at which it is saved, so each copy saved at once, before the switch: 6,910 snapshots of 286 kB in one night. That one reason for a snapshot now waits for the upgrade's end, and the snapshot has one module.

## What stands in the way

**The bytes are a seventh, where a tenth was the target.** The archive has 85% of what is left: 280 kB for each world, which is the compressed module in its log and again in its first snapshot.
Each world's archive stands alone, so that it can expire or be restored by itself. Modules that worlds share would need a new version of the format, and a way to know when one may go.

Not counting the live module towards a snapshot would halve that, and spare the jobs their 0.4 cores a node. It would keep 756 kB of log in memory for each idle copy, 465 MB on one of the night's nodes, and was not built.

Each disk still logs the module for each copy. A flush took 1.0 ms in the rollout and 0.5 when calm, so nothing was done about large entries in a flush.
