# B3601. A match, a fork or a restored world let an old client read a converted column

**Found by** the outside check of clients at 38b04800.

**How it showed.** A function had turned kilos into grams, and then left the module. The world closed a client for kilos, but its copies showed 9,000 for 9 kilos.

**Cause.** [B1907's fix](B1907-converted-column.md) rests on the world's record of former reducers. No step of a restore carried that.

**Fix.** A new step, `Restoration::Conversions`, has the former functions that clients are told of. A world takes it only before it opens, bounds it as it does its own record, and forgets it if the restore begins again or a publish takes its place.
The other former reducers stay behind: they serve calls of sessions, and no session outlives a restore.

**Tests.** `conversions_pass_to_every_copy_…` in `world/tests/scenarios/payroll.rs`, which was seen to fail with the step left out. Those in `cluster/conversions.rs` now ask a match too, and were not run without it.

**Cost.** One more step, under revision 7, for worlds that have such a function. A cluster at an earlier revision opens the world without it, and copies that were made earlier do not learn of it.
