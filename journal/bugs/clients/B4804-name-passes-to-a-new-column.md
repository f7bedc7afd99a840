# B4804. An old client reads 0 gold when a renamed column's name goes to a new column

**Found by** the last outside check of clients, beside [B4010](B4010-conversion-is-lost-on-the-way-back.md). 495c5681 has it too.

**How it showed.** One publish renamed `gold` to `coins` and added a new `gold` of the same type. An old client stayed open and read 0 for 9, against RUN-14. So it is with a table's name, and with a column that is dropped and later added again.

**Cause.** Clients match by name and type, and the schema does not say that a name has passed to another column.

**Why no small fix does.** No code was tried. Take two games. One has `gold`, renames it and adds another. The other has `gold` and adds `coins`. Their old bindings are the same, and so are the schemas that their clients are sent. The first must close, and the second is promised to go on. So no rule in a client can tell them apart when it connects.
`Upgraded.kept` does, but only for a client that is connected at the switch, and the game would misread again at its next start.

**Fix.** From revision 8, [the record of retired names](../../decisions/retired-names.md) refuses such a publish without `--reuse`. If the new column has a wider type, the old clients are closed instead.

**Tests.** The first four in `world/tests/scenarios/names.rs`, seen to fail with the feature off, and the command in `cluster/conversions.rs`.

**Cost.** A column that a rollback has dropped needs `--reuse` to come back.

**What has no fix.** A name that was retired before revision 8. Take a world that once had `gold` and dropped it, and one that never had it. Their states are the same bytes, and so are their archives once a week has passed. Adding `gold` must be refused in the first, and is promised to work in the second.
Asking for `--reuse` at every new column of every older world would be a refusal, but one that tells the publisher nothing, breaks every script that publishes, and never ends. The old clients have shipped, and send nothing that says which columns they know.

**Script.** `tests/known-bugs/prediction-6/b4804_old_client_misreads.mjs`, with `elsewhere`, shows what is left.
