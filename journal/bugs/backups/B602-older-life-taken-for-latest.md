# B602. After clocks were ahead, an older world of a name was taken for the latest

**Found by** the outside test of the operator's tools.

**How it showed.** `restore --all` called a live world deleted, or brought back an abandoned life. `sql --at latest` read the old one.

**Cause.** Lives were ordered by their worlds' last times.

**Fix.** Each life records its cluster, its id, and the lives that its name already had. Those give the order (`cli/src/past/lives.rs`, [the decision](../../decisions/restore-plan.md)).

**Test.** `restore_plans::wrong_clocks_do_not_make_an_old_life_the_latest`.

**Cost.** One more file for each life. Two lives that both ended before revision 7 are still ordered by time, and so are two clusters' lives of a name that has had more than 64.
