# B2105. A paused voter's peers made its machine look silent

**Found by** the outside test of the fixes to seats.

**How it showed.** A paused node lost its seats before the ten minutes: after 53 s where `somaxconn` is 128, and after 342 s with 4,096 and eight read nodes.

**Cause.** Each peer dials a paused node about once a second, and the closed connections stay in its queue. Once that is full its kernel ignores new ones, so knocks timed out.

**Fix.** A node keeps the first knock that is accepted and that no process takes up. The paused machine's kernel answers that connection's keep-alive probes however full its queue is, and while it does, the machine counts as up.
Dialling more seldom would only have put the moment off, and would have slowed the return from a cut.

The tests' dead machines had relied on the bug: they were ports with full queues. They now drop every packet.

**Test.** `a_machine_whose_queue_of_connections_is_full_answers_until_it_dies`, in `crates/server/src/peers/knocks.rs`.

**Cost.** One connection and one probe a second for each paused peer. A machine that dies while its process is paused is found silent up to three seconds later.
