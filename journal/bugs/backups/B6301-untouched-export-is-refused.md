# B6301. An untouched export was refused, or changed a value

**Found by** a reader of the import, and then by looking for others of its kind.

**How it showed.**

- A plain CSV export of a column `name` that held the text `name` was refused, as repeating its header.
- A plain export of one column with the text `|name|name|` could be split at `|`, since that separator found more names.
- A full `Option<()>` was `null` in all JSON, and so in every export. An import stored it as empty.

**Cause.** A plain export said that it was one only if it foresaw a question, and so had to know every guess of the import's. The separator went by any record that named columns. JSON has one null.

**Fix.** Every exported row says so ([the decision](../../decisions/exports-say-so.md)). The earliest record that names a column chooses the separator. A full option of nothing is `{}`, which nodes could already read.

**Tests.** `cli/src/tables/untouched_exports.rs` generates 10,000 tables of nested types, with hostile names and values, and rows like their header or like totals. Each goes through three formats, with stamps and without.
The tests of the separator and of the option, which follow it, were seen to fail without their fixes. The generated one was not run against the earlier code, and does not find those two.

**Cost.** An earlier release's plain export whose row equals its header is still refused, with the remedy.
