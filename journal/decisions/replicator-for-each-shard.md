# A replicator for each shard

This is a design, and is not built. It follows [the split of the host](splitting-the-host.md) and [the express path](express-path.md), whose page has the measurements that call for it.

## The problem

One thread gives every copy its turns, and reads and writes every peer's link. Whatever is saved in a turn, that thread bounds the node, so more cores stop helping.
Until this is built, run a large machine as several nodes in one zone.

## The parts

| Part | How many | Owns |
|---|---|---|
| Control | One | The life, notes, pings and the handshake; `Host`; the directory's copy; `FleetControl`; placement, spools and the queue for memory |
| Worker | One for each shard | A `Copies` with its rows, a `ShardState`, its alarms and turn queue, and a *channel* to each peer |
| Log | One thread | As now: one log, one mark and one life |

`copy/`, `commit/`, `state/` and `replication` see only a `Context`, and do not change. A worker is today's `replicator/{copies,express,waking,turn_queue,alarms,sweep}.rs`.

## The decisions

**A world's worker is a function of its id,** the same on every node: one of 64 *slots*, by a hash. A node gives its slots to as many workers as it has shards.
A frame then holds the items of one worker, and the receiver hands each on by its slot. Nodes of one size have the same table, so nearly every frame goes whole to one worker.
The other way, for each node to choose freely, balances better. But every frame would be split on arrival, which is a hand-over between threads for each item.

**Order is kept for each channel, and not for each link.** A link's sequence numbers, chunked messages, unsent items and `InFlightMessages` become a channel's. `Link` keeps what pings tell: the boot, life, health and clock.
A gap in a channel is told only to that worker's copies. A channel needs a last word, since a lost last message is noticed only by the next. So each worker's last sequence rides in control's ping.
Each channel is a connection of its own, so that no thread reads for another. With *cells*, where a slot's worlds share three nodes, a worker has four to six of them. Without cells, a node of 8 workers and 24 peers has 192, and a packet for nearly every item. So cells come first.

**A worker reads a frozen `Arc<NodeView>`:** the peers' boots, lives and health, the directory, the calendar and the disk's state. Control sends a new one as an event, and the worker forgets each peer whose boot has changed *before* it uses it.
A message carries its sender's boot, and a worker drops any that its view does not name. So no worker counts an acknowledgement of one process beside a message from the next, which is what `Group::forget` is for.
A worker that is behind only takes a peer for up, or down, a little longer. That is a delay, which Raft allows.

**Fencing a lost disk needs every worker's word.** `node lost` answers only when each has confirmed the view that has the fence. So does a note: control leaves one only once every worker has stopped, and its last write has been issued.
Those are the only two places where a promise rests on the whole node's having heard something.

**Writes are numbered by worker.** `WriteLog` and `Flushed` gain the worker's number. The log's thread takes all the workers' writes in one frame, and tells each its last. A world's records keep their order, since one worker has it.
The bound on unflushed bytes is divided among them. The disk's health goes by the longest wait of any.

**A slot moves** when shards split or merge. The old worker folds its rows, and waits until its last write is durable, since write numbers are the worker's and groups hold them. It then sends the `WorldCopy`s, their world clocks and their jobs' counts.
Messages that come meanwhile are dropped, and the new worker tells each copy that messages were lost. A move costs a flush and a round trip, so a slot moves at most once in several seconds.

**The four requests with answers** are each given a home. `send` and `send_keyed` are the worker's own. `reserve_memory` becomes a request to control, and the copy is woken by the answer, as it is now when it has to wait. `take_spool_losses` becomes an event.
The node's memory and its report are sums of what each worker sends at each measure. `local_messages` go to the receiver's worker through its mailbox.

## The steps

Each can land whole. The first three change no message, so the simulator's trace hash can prove them, as it did for the split of the host.

| Step | Makes | Size, by guess |
|---|---|---|
| 1 | `Copies` the only way to a copy, and a world's items one stream with its messages. **Done,** with the express path | |
| 2 | `Worker`, a struct of the copies and their queues, which `Replicator` calls. Control's sixty reads of copies become a summary that the worker keeps, and events | 900 lines |
| 3 | `Channel` out of `Link`, and `NodeView` out of `Host`, with one worker | 700 |
| 4 | The worker an actor with a mailbox, in both shells. Writes are numbered by worker. Planted bugs: a note before a worker has stopped, and a message from a boot that the view does not name | 600 |
| 5 | Slots, several workers, and a channel for each. It needs a revision. A peer of an earlier one gets all its messages through worker 0 | 900 |
| 6 | Cells in placement, and slots that move with their players' gateway | 800 |

## What would be next

The log's thread. Its cost for each record does not fall with more workers, so it would bound a node at three or four times what one worker carries. Workers should then encode and check their own records, and the log's books need a queue in place of their `BTreeMap`.
