# K25. A second harm just after a seat had changed hands stopped a world that lacked nothing

**How it showed.** In rare seeds of the simulator. The shortest story: a wiped copy is seated again and says that it is ready. At once the primary is wiped, and the other two reboot.

**Cause.** The copy said so when it had applied the new configuration in memory. Only the primary's disk might know that this was committed. So the two that were left
went back to the joint one, in whose old half two copies were harmed.

**Fix.** A copy is recovering until its own disk has the configuration that seats it. After any one further harm, either it or the primary remembers, and a hello tells the rest. So
`/v1/ready` is a safe signal for the next node. The signal for a seat that has been given up or moved is the directory's list, which already waited until a majority knew.

A status also said `votes` too soon: while the change was still joint, or while a new copy replayed a time when its node had a seat. It now says so only of a seated life.

A harm before that signal is a second harm at once. No protocol can be rid of that moment, since some write is the last that a recovery needs.

**Test.** `recovery::a_world_bears_a_second_harm_as_soon_as_the_first_copy_says_that_it_is_seated` and `membership::a_voter_can_go_as_soon_as_a_third_says_that_it_is_seated`, in `crates/replication`.

**Cost.** A copy serves one flush later after a reboot.
