# U11. The documents and the code disagreed on `attachment`, and on upgrades over the quota

**How it showed.** A hello whose `attachment` was the time in milliseconds was closed as `malformed`. And LIMITS.md said that the quota never refuses an
upgrade, while UPGRADES.md said that one fails if its rows would pass it, which is what happens (also U12).

**Cause.** The field was a `u32`, where the protocol gives a `uint` of 64 bits. The two documents contradicted each other.

**Fix.** It is a `u64`. Its encoding is the same for every value that was taken before, and so is the session's hash.

The other promise cannot be kept whole. A default of 1 MiB for a million rows of two bytes turns 2 MB into a terabyte, which no node has, and a token is
promised not to get beyond its quota. Keeping a default once, and converting rows only as they are read, would save the rows. But it would not save a new
index, which must hold every key, and 16 of those can take 16 KB for a row of four bytes. What can be kept is kept: an upgrade that leaves the world no larger is never refused, even far over the quota.

**Tests.** `a_hellos_attachment_may_be_the_time_in_milliseconds`, in `cluster/security/players.rs`, and `an_upgrade_cannot_add_indexes_beyond_the_quota_and_can_always_drop_them`.
What is left, U12, is shown by `the_quota_never_refuses_an_upgrade` in `world/tests/scenarios/bulk.rs`, which is expected to fail.

**Cost.** None.
