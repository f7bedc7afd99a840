# B609. Worlds could be restored together only once

**Found by** the outside test of the operator's tools.

**How it showed.** A second restore, to an earlier time, failed with "the world had no module at position 0".

**Cause.** It took each name's latest life, and refused `--life`.

**Fix.** `--with` and `--all` take the life that had the name at `--at`, and take a `--life` for any of their worlds.

**Test.** `restore_plans::worlds_are_restored_together_again_to_a_time_before_their_last_restore`.

**Cost.** None.
