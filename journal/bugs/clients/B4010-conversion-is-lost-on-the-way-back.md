# B4010. An old client reads a converted column once its name or type has come back

**Found by** the outside check of clients at b27bd50b, beside [B1907](B1907-converted-column.md). 495c5681 has it too.

**How it showed.** One release renamed a table and turned kilos into grams, and the next gave the table its old name. The first release's client read 9,000 for 9. It also misreads a column that a function has narrowed, and that later grows back with no function. RUN-14 says that it is closed.

**Cause.** A migration function knows its table only by name, and the world's record kept the name that the table had then. In the second story, `converted_column` compares only types.

**Fix.** From revision 7, each upgrade gives the recorded functions their tables' new names (`conversions_follow_tables`). Renames that were made earlier are not made good.

**What stayed at revision 7.** A function turns `u32` grams into `u16` kilos, and the column later grows to `u32`. The world has the record, but no rule can use it: the bindings of the first release and of the last are the same, byte for byte. Whatever closes the first client closes the newest, and generating its bindings again would not help.
Only two things would tell them apart. Bindings could name their release, which changes the protocol and all three clients. Or the upgrade could be refused, which would bar a game that only saved space from ever taking that back. Renaming the column as it grows closes the old client.

**The second fix.** From revision 8 the upgrade is refused, by [the record of retired names](../../decisions/retired-names.md), and `--reuse` lets the game that only saved space go on. That covers a narrowing from before revision 8 too.

**Tests.** `payroll::a_conversion_follows_its_table_back_to_its_first_name`, which was seen to fail. `names::a_converted_column_grows_back_to_its_old_type_only_with_consent`, seen to fail with the feature off. The simulator's model has no record of former functions.

**Cost.** A switch copies each of the old module's reducer declarations once more (reasoned). A rename no longer frees a table of [B3610](B3610-growth-after-a-narrowing.md).
