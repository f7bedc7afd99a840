# P13. A fork could be of an earlier world of the same name

**How it showed.** A world was deleted, published again and forked through a read copy. The fork had the rows of the deleted
world.

**Cause.** The command took the archive's life from the status, where a read copy has none, and went on without.

**Fix.** It takes the nonce, which every status has, sends it with its queries, and waits for that world's archive alone.

**Test.** `names::a_fork_through_a_read_copy_is_of_the_live_world_and_not_of_an_earlier_one`.

**Cost.** None.
