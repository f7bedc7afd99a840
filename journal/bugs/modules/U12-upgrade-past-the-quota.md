# U12. An upgrade that would pass the quota is refused

**Open.** No fix exists.

**Found by** checking the documents against the code, with [U11](U11-attachment-and-upgrades.md).

**How it shows.** Promise ORD-18 said that the quota never refuses an upgrade. One that would take a world past it fails, and changes nothing.

**Why it cannot be mended.** A token is also promised not to get beyond its quota, and whoever may publish chooses the module. Sixteen indexes can take 16 KB for a row of four bytes, and a migration function can
return a megabyte of its own for each row, which no sharing or late conversion makes smaller. Further upgrades can add further tables. So a world whose upgrades are never refused can be made larger than any quota,
and than its nodes' memory, which would end its neighbours too. Any allowance beyond the quota only moves the refusal. An upgrade that leaves a world no larger is never refused, and the cluster's administrator can raise the quota first.

**Test.** `the_quota_never_refuses_an_upgrade` in `world/tests/scenarios/bulk.rs`, which is expected to fail.

A second reading did not refute the argument.
