# B1806. Players who left during an outage stayed present for good

**Found by** the outside test of the core.

**How it showed.** Players left a read copy while the voters' disks were full. After the voters had restarted, they were still there.

**Cause.** A gateway gave up a parting after 12.5 s under a primary, even one that committed nothing.

**Fix.** A try counts only while the copy's position moves.

**Test.** `retry::tests::a_parting_is_given_up_only_in_a_world_that_has_moved_on`, in the gateway.

**Cost.** Partings are repeated twice a second for as long as the outage lasts.
