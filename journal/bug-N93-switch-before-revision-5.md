# N93. Before revision 5, a switch can still make a table's indexes of visible rows in one go

**This is open.** It is what is left of [N75](bug-N75-switch-rebuilds-visible-indexes.md), and loses nothing.

**How it shows.** A world is at revision 4 or earlier, as it is until its nodes all run this release. An upgrade changes a table's rule, or adds a variant to one of its enums, and converts nothing in that table. If the rule
shows some rows to everyone, the world stops at the switch, for about 0.7 s for each 2 million rows. [UPGRADES.md](../docs/UPGRADES.md#what-it-costs) bounds stalls at 50 ms.

**The cause.** The step at which an upgrade goes live is an outcome. Under those revisions such a table takes no steps, and older binaries and old logs must agree on that.

**What there is to try.** Each copy could make them on another thread before it says that it has compiled the module, and then follow the writes that it missed. That has not been tried.

**The test.** `before_revision_5_the_switch_to_a_new_rule_reads_no_rows_either` in the query crate's `switches.rs`, which is expected to fail.
