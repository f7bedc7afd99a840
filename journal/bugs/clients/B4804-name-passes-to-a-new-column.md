# B4804. An old client reads 0 gold when a renamed column's name goes to a new column

**Open.** **Found by** the last outside check of clients, beside [B4010](B4010-conversion-is-lost-on-the-way-back.md). 495c5681 has it too.

**How it showed.** One publish renamed `gold` to `coins` and added a new `gold` of the same type. An old client stayed open and read 0 for 9, against RUN-14. So it is with a table's name, and with a column that is dropped and later added again.

**Cause.** Clients match by name and type, and the schema does not say that a name has passed to another column.

**Why no small fix does.** No code was tried. Take two games. One has `gold`, renames it and adds another. The other has `gold` and adds `coins`. Their old bindings are the same, and so are the schemas that their clients are sent. The first must close, and the second is promised to go on. So no rule in a client can tell them apart when it connects.
`Upgraded.kept` does, but only for a client that is connected at the switch, and the game would misread again at its next start.

**What would do.** The world could record the names that have passed on and tell clients, as it does former functions. That is logged state, and a rule in three clients. It would still not cover a column that is dropped and comes back, where the oldest bindings and the newest are the same, as in B4010. Bindings that name their release would cover all.

**Test.** `operator-1/b4803_old_client_and_a_changed_column.py replaced` is expected to show it.
