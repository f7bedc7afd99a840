# B9702. After `node lost --accept-loss`, new messages are reported as delivered and never run

**Open.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** A world pays coin 2 to a world on other nodes. One of its voters is then lost, and another comes back from an older image. `node lost` sees that the archive has more, and offers `--accept-loss` "to go on without those writes".
With that flag the world goes on. It then pays coin 3, whose outcome is `Delivered`, and the receiver never gets it. The world's position also goes from 32 to 9. If the same loss is accepted by `recover`, the coin arrives and the position leaps.
On three nodes, the world's next HTTP call has the `Idempotency-Key` of another that was given up, so a service takes it for a repeat.
While such a world stays idle, the drill and `restore --all` also refuse it: its new branch "should be the last, but an earlier one goes further".

**The promise.** A message runs once, and `Delivered` means that the receiver's reducer committed. The operator gave up earlier writes, and coin 3 came afterwards. Positions only increase, and leap after an accepted loss. It takes two faults, and the command's own advice.

**Cause, as read.** The flag only silences the refusal (`crates/cli/src/recover/lost.rs`). The voters hold an ordinary election, so no era begins, and nothing that `begin_era` does (`crates/world/src/inputs/begin.rs`) is done.
The outbox keeps its stream and uses the lost numbers again, so the receiver takes new messages for repeats. By the same code, sessions and views outlive the loss.
A directory that goes on so revokes no token and closes no world again. Those were not run. The command knows which worlds lose writes, so it could have each begin an era.

**Test.** `operator-6/b9702_node_lost_begins_no_era.py` and `b9702_node_lost_reuses_a_services_key.py`, in `tests/known-bugs`.
