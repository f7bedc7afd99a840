# B319. `node lost --zone` went ahead when the zone had every copy of a world

**Found by** the outside test of the fleet.

**How it showed.** It said that the zone had a seat in no world. When the power came back, all three disks were barred.

**Cause.** Seats were counted only from the copies that answered.

**Fix.** The directory's list is counted too, and the command refuses a world of which neither tells. `reprise node readmit` lets a barred disk back as a harmed one, with its data.

**Test.** `a_zone_is_judged_by_the_directory_when_no_copy_of_a_world_answers`, and `losses::a_disk_that_was_declared_lost_is_readmitted_with_its_data`.

**Cost.** None.
