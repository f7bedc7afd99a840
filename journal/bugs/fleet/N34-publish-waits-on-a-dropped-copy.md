# N34. A publish waited a minute on a node that had dropped its copy of the world

**How it showed.** In about one seed of 700, once the simulator owed an answer to every request: "20s after the storm, node 3 has not answered request 7".

**Cause.** A copy that is removed follows the log until every request that it took must have been answered. But a publish, or a step of a restore, may take a minute.
So one that was under way during a move went on waiting for a copy that no longer existed.

**Fix.** It has that minute only while the node has a copy. After that it is answered as any other request is, with `unknown` if it may have been logged.

A publish that had waited long for its world to serve was also slow to be proposed again, since the pause grew with that wait too. It is now at most the time that any other request is given.

**Test.** The scenario `copy_is_dropped_under_a_publish`, and the planted bug `wait-on-a-dropped-copy`. For the bound on the pause, the scenario `publish_goes_long_unanswered` and the planted bug `pause-without-bound`. Seed 97002511, in `failed-seeds.txt`, fails without both changes and passes with either. Seeds 91000576, 91001279, 92000450 and 93001524 showed it first, but now take other courses.

That scenario once hung the copy's executor. But the publish was then in the log, and since [N49](../replication/N49-large-inputs-on-a-slow-link.md) a large input is rightly not sent again
until the copy has run far enough to know it lost. So the primary now really drops it each time. The bound, the 30 s and what is measured are the same, and the publish must succeed in the end.

**Cost.** A publish that takes its whole minute may be logged a few more times.
