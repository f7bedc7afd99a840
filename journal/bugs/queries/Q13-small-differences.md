# Q13. SQL differed from PostgreSQL in small undeclared ways

**How it showed.** With an `f32` of 16777216, `f < 16777217` missed the row and `f = 16777217` found it. An integer of 39 digits was refused. `psql` showed `admin\0 is not my name` as `admin`.
A prepared statement was refused for `LIMIT $1` in an ordered subquery, and for `$1` against an enum with payloads.

**The cause.** A constant was converted to the column's type before it was compared, text went out unchecked, and a parameter with no argument yet was taken for no constant at all.

**The fix.** A number that its column cannot hold lies between two of its values (`plan/literal.rs`). One difference stays, and SQL.md declares it: a number that is an `f32` to the digits written, such as
`0.1`, stands for that `f32`. Rules and clients rely on that. Text with a NUL is an error by PostgreSQL's protocol. `$1` also works after `+` in a subquery, and against `:caller`.

**The test.** `a_number_that_its_column_cannot_hold_is_compared_truly` in `selecting.rs`. In `psql.rs`, `text_with_a_nul_is_refused_and_not_cut_short` and `a_parameter_stands_wherever_a_constant_may`.

**What it cost.** A client that compares an `f32` with a double that it never stored, such as 1/3, no longer finds the rounded value. One row with a NUL fails any `psql` query that selects that text.
