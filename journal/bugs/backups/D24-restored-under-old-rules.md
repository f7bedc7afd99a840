# D24. A world that was restored while a node was down ran under revision 1

**How it showed.** A call that the old world took ran out of budget in the restored one.

**Cause.** Every world began at revision 1, and rose only once all its holders had answered.

**Fix.** A new world's first input, `Input::Begin`, carries the directory's revision, which every node has already said that it can run.

**Test.** `histories::a_world_that_is_restored_while_a_node_is_down_has_the_clusters_revision`.

**Cost.** None beyond [C1](../clients/C1-old-session-in-a-new-world.md)'s.
