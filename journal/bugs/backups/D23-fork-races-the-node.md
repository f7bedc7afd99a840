# D23. `fork --data` raced a running node

**How it showed.** One fork in twelve failed with `the recording goes back only to position …`.

**Cause.** The fork fixed its position first, and the node had since kept only a later snapshot.

**Fix.** Any position after the acknowledged one will do, so the fork takes the first that a running node still has. Asking again and again
was tried first, and never ended on a node that replaced its snapshot faster than its folder could be read.

**Test.** `lives::a_fork_from_a_folder_succeeds_although_…`.

**Cost.** None.
