# B1306. A world that was restored from a rewind's spare never ran its messages to itself

**Found by** the outside test of stores and rewinds.

**How it showed.** All three ended as `Unknown`.

**Cause.** They were bound to the rewound world, and the restore rebound only the spare's nonce.

**Fix.** A spare's name has the rewound world's id, so messages that are bound to that are rebound too.

**Test.** `restore_plans::a_world_that_is_restored_from_a_rewinds_spare_runs_the_messages_that_it_had_for_itself`.

**Cost.** None.
