# KN-10. A world stops if every copy of one committed entry is damaged

**Open.** No fix exists. It was found by reading the journal.

**How it shows.** One entry rots on all three disks while the machines are off. The world elects a primary, and no copy gets a state. Each advises `reprise recover --accept-loss`.

**Why it stays.** That is three harmed copies, where the guarantees allow one. A node that is running writes the entry again from memory, and a log with a hole is mended from any peer. With neither, and no archive that has the entry, its bytes exist nowhere.
To go on without it would undo an acknowledged write and all that followed, which only an operator may order.

**Test.** `damage::a_world_goes_on_after_an_entry_is_damaged_on_every_disk`, on real nodes.

A second reader, who judged from this page alone, could not refute its argument.
