# B9702. After `node lost --accept-loss`, new messages were reported as delivered and never ran

**Found by** the outside check of recovery at 2f4e801e.

**How it showed.** A world paid coin 2 to another. One of its voters was then lost, and another came back from an older image. `node lost` saw that the archive had more, and offered `--accept-loss`.
The world then paid coin 3, whose outcome was `Delivered`, and the receiver never got it. Its position went from 32 to 9, and a new HTTP call had the `Idempotency-Key` of a lost one.

**Cause.** The flag only silenced the refusal. The voters held an ordinary election, so no era began, and the world used its lost positions and numbers again.

**Fix.** A loss is accepted in one way only. Before it declares the node lost, the command tells each such world's voters of the archive's last entry (`POST /v1/archived`).
That becomes their *floor*, an entry that is known to be committed, just as if a peer's hello had named it. They then neither lead nor vote without it, and the world stops as incomplete.
The command goes on as `reprise recover --accept-loss` does, for those worlds alone. If that fails, as when some other node does not answer, they stay stopped, and it says so.

No rule of quorums changes: a floor only withholds votes, and the model already has hellos raise one. If the archive's entry is of a later era than the copies', the floor is put at the end of theirs, so that the next era makes it void.

**Another way.** The forced election could be allowed while a world waits for an absent node. That would have been a new rule of quorums, and a race with the declaration.

**Tests.** `survivors_that_lack_an_archived_entry_go_on_only_in_a_new_era` in `replication`, and `loss_reports::node_lost_has_the_nodes_read_a_store_and_a_loss_that_it_accepts_begins_an_era`.

**Cost.** The command takes three seconds more when it accepts a loss. It then refuses if such a voter runs an earlier release, which cannot be told.
