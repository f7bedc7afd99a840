# B8701. Two publishes after a conversion, an old client read the converted column

**Found by** the outside test of upgrades at 2f4e801e.

**How it showed.** A client that watched `SELECT id, gold FROM purse` read 0.05 dollars for 5 cents.

**Cause.** The world told clients of a retired form only if one type could be read as the other. It trusted the rest to close by comparing types, which they did only for whole rows.

**Fix.** On both sides, as [the decision](../../decisions/named-columns.md) explains. Clients compare the type of each column that a query names. For those that have shipped, the world tells of every retired form whose name has another type now.

**Tests.** `a_client_that_could_not_read_a_converted_column_is_told_of_that_for_good` in `world/tests/scenarios/names.rs`, and `a_conversion_whose_function_left_long_ago` in `conformance/readings.rs`.

**Cost.** The schema that clients are told has one more function for each such upgrade.
