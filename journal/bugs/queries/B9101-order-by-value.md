# B9101. `ORDER BY value` sorted by an unnamed formula

**Found by** the outside test of connectors at 2f4e801e, against PostgreSQL.

**How it showed.** `DELETE FROM avatar WHERE id = (SELECT owner + 0 FROM item ORDER BY value DESC LIMIT 1)` removed the wrong avatar.

**Cause.** A result shows a formula under the name `value`, and `ORDER BY` prefers a result's names to a table's.

**Fix.** A term says whether the query's text has its name. `ORDER BY` and `GROUP BY` match only aliases, columns, fields and totals.
Falling back on the formula where no column is called `value` would have kept a few queries working, but their meaning would change on the day that a publish adds such a column.

**Tests.** The generated test of [B8507](B8507-write-ignores-conditions-in-exists.md), whose tables have a column `value`, and `a_formula_has_no_name_to_be_sorted_or_grouped_by` in `query/tests/stories/meanings.rs`.

**Cost.** A query that sorted by the made-up name is refused, and needs `AS value`.
