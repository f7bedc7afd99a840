# B9409. `outbox release` during a restore made the world take itself for a match

**Found by** the outside test of tokens and access at 2f4e801e.

**How it showed.** The outbox was released while `restore --replace` sent the rows. Both exited with 0. Each player who reconnected was told `forbidden`, as from a match that has ended.

**Cause.** Only a match comes to its opening with an outbox that is not held, and the order made that untrue.

**Fix.** [B9408](B9408-order-during-a-restore.md)'s: only the restore's own steps can now release it.

**Test.** `world/tests/scenarios/unopened.rs`.

**Cost.** None beyond B9408's.
