# R15. A name that was once declared lost stayed lost

**How it showed.** Node c was declared lost and replaced. Later the new c was merely down, and a lent b a snapshot that no majority had borne out.

**Cause.** A process kept the ids that it had been told were lost, and an id passes to the machine that replaces a lost one.

**Fix.** It is a disk that is lost. A node counts as lost only while every disk that it was last seen with, and the disk of its seat, is fenced. That decides whether a copy
may trust its own snapshot, and whether a voter can be passed over before a loss is accepted. The quorum rules already went by disks, and are unchanged.

**Test.** `snapshots::the_word_that_a_machine_is_lost_does_not_cover_the_one_that_replaces_it`.

**Cost.** A replacement that is lost in its turn must be declared lost too.
