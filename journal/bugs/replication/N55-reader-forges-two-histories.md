# N55. A confined reader can have the voters report two histories

**How it showed.** In an attack on the fix for [N46](N46-two-histories-from-one-founder.md), in the replication crate. A copy with no seat led two voters, one after the other, into configurations
of its own making, each with another growth. When the voters met they reported two histories. A node that was told so stopped every world, and the configurations were on disk.

**Cause.** A confined reader is trusted with the log of its worlds, where growths are kept, and a second history of any world stopped the whole node.

**Fix.** Only a second history of the directory, in whose log a confined reader has no say, stops a node. That of any other world stops that world's copies, which tell each other, and it can still be deleted.
A copy also takes no entry that would change its growth within an era. A reader that lies in another way can still stop a world that it is listed for, as it can end one.

**Test.** `rivals::two_histories_of_one_world_stop_no_other` on real nodes, with the forged entry put on a voter's disk. It also deletes and restores the world. In `lone`, in the replication crate:
`a_confined_reader_cannot_have_the_voters_report_two_histories` and `a_copy_that_meets_another_history_stops_those_that_have_not`.

**Cost.** One more kind of message. Where only a world has two histories, the advice is to delete and restore it, since moving folders aside would now harm worlds that have gone on.
