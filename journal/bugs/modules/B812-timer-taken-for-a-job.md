# B812. An ordinary timer was taken for a job, and held up an upgrade

**Found by** the outside test of modules, upgrades and timers.

**How it showed.** A timer held a colour of four bytes while another table's key grew from `u32`. The upgrade waited for a job that did not exist.

**Cause.** The first SDK wrote a bare key as its cursor, so any bytes of that shape counted, in every module.

**Fix.** From revision 7 the shape counts only if the live module's SDK is not known to mark its cursors, or if the column is called `cursor`. The second covers a failed or paused job that has outlasted an old module.

**Left.** A bare cursor is missed if its column has another name, and its job takes no slice between an upgrade to a newer SDK and a later one that changes the keys.

**Test.** `bytes_that_look_like_a_key_hold_up_an_upgrade_only_under_earlier_revisions` in the world's `payroll.rs`. It replaces a test that stood for an old SDK with a new module, which is now a unit test in `jobs.rs`.

**Cost.** None.
