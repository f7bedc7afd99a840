# B314. A reader of every world stayed empty after a drain and a resume

**Found by** the outside test of fleets.

**How it showed.** The reader was ready, and had no copy after 140 s.

**Cause.** A drain removes a node's read copies, and calling it off added none.

**Fix.** From revision 7 it gives such a reader a copy of every world, as a join does.

**Test.** The world's `directory::a_reader_of_every_world_gets_its_copies_back_when_it_is_resumed`.

**Cost.** None.
