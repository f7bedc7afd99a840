# K37. A read copy could advise accepting a loss when only one copy was harmed

**How it showed.** Seed 61101968, with a check added.

**Cause.** A node that had once said that it had no copy was still ruled out after it had come back with a new process.

**Fix.** `Group::forget` forgets that too.

**Test.** `obstacles::a_node_that_once_had_no_copy_is_asked_again_when_it_has_a_new_process`, in the replication scenarios.

**Cost.** None.
