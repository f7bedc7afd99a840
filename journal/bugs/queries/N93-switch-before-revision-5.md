# N93. Before revision 5, a switch can still make a table's indexes of visible rows in one go

**This is open.** It is what is left of [N75](N75-switch-rebuilds-visible-indexes.md), and loses nothing.

**How it shows.** A world is at revision 4 or earlier, as it is until its nodes all run this release. An upgrade changes a table's rule, or adds a variant to one of its enums, and converts nothing in that table. If the rule
shows some rows to everyone, the world stops at the switch, for about 0.7 s for each 2 million rows. [UPGRADES.md](../../../docs/guide/upgrades.md#what-it-costs) bounds stalls at 50 ms.

**The cause.** The step at which an upgrade goes live is an outcome. Under those revisions such a table takes no steps, and older binaries and old logs must agree on that.

**An attempt that failed.** A gateway refused, as `unavailable`, to change the rule or the columns of a table with such copies before revision 5. A refusal is never logged, so old logs were untouched.
On three real nodes with `--max-revision=4`, an empty public table then could not be given a rule in two minutes of asking. A cluster may be held back for as long as its operator likes, and meanwhile
no one could hide a row by such a rule. That is worse than the stall, so it was not kept.

**Whom it can reach.** Nodes of the last release cannot join those of this one, so all are [stopped and upgraded together](../../../docs/operate/operations.md#upgrading-reprise). Their worlds then rise to revision 5, unless `--max-revision` holds
them back, or a node or a copy is out of reach.

**What there is to try.** Each copy could make them on another thread before it says that it has compiled the module, and then follow the writes that it missed. That would change no outcome, so a fix is possible. It has not been tried.

**The test.** `before_revision_5_the_switch_to_a_new_rule_reads_no_rows_either` in the query crate's `switches.rs`, which is expected to fail.
