# B8320. Two runs of one restore could open a world without its failed timers and its keys

**Found by** the outside test of backups at 2f4e801e.

**How it showed.** A run stalled before its last step, and a second sent its rows. The first then went on, and exited with 0. A failed timer had gone, and a keyed call ran twice.

**Cause.** The second run's `Begin` erased all that had been sent. The opening checks a hash of only the rows, the module and the outbox, and those had come again.

**Options.**

- *Hash all that is carried.* Receipts change as they are put back, and a node skips the steps that its revision cannot read, so the sender cannot know that hash.
- *Send the hashed parts last.* One run's first steps and the other's last can still make the hash between them, and leave out the middle.
- *Wrap each step in a new input that names its run.* That is the plainest, but every reader of steps must unwrap it, and the command must know the cluster's revision.

**Fix.** From revision 9 a world remembers the position of its latest `Begin`. The command adds the position of its own to the counters of each `Carry` and of the opening, and the world refuses those if the two differ.
So a world opens only for a run that has had nothing erased, and the later run wins. Earlier revisions ignore a counter beyond the last table's, so one command serves both.

**What is left.** An overtaken run's other steps are still taken. They repeat what the later run sends, unless two copies of different states race for one name. Then its failed timers may be added. A command of 2f4e801e names no beginning.

**Test.** `a_run_that_another_has_overtaken_opens_nothing_and_the_other_opens_all`, in `world/tests/scenarios/unopened.rs`, stalls each run at every step.

**Cost.** The row `openings_follow_their_beginning`, and a new form of the rules in the snapshot of a half-restored world.
