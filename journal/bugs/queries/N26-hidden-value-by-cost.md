# N26. A guest found a hidden value by what a query cost

**How it showed.** Under the rule `cloak <> 1`, 2,000 hidden rows had one value of an indexed column. Of eight joins on that column, only the one that guessed it was too costly.

**The cause.** A player's conditions chose an index, and the hidden rows that it led to counted towards the query's limit. A range, a `LIMIT`, a `MIN` and a live join told the same.

**The fix.** A player's conditions may choose only a range whose rows all pass the rule, or a unique key (`plan/secrecy.rs`). Otherwise the rule alone chooses what is read, and all of that is read,
whatever the limit. So the time does not depend on the guess either, as it would if hidden rows were merely free. A live join that would work for hidden rows becomes a subquery (`live/semijoin.rs`).

**That alone broke honest games,** as the table shows. So there are now more ranges that hold only visible rows:

- The part of a rule that is the same for all players is its *sieve*. The store keeps a copy of each index for the rows that pass it (`store/src/sieve.rs`). The copies are audited, mirrored, and
  counted in a node's memory, and are in no hash, quota or snapshot.
- Under `owner <> :caller`, the rows that this hides are listed and paid for first, whatever the query, and then passed over. Under `… OR owner = :caller`, a player's own rows are merged into an
  index's order. Under `level <= (SELECT …)`, each level has its range (`plan/access/detours.rs`).
- A live join tries its feeds only on the other table's rows that pass the sieve. A row that only its owner sees finds that owner's feeds (`live/join/sieved.rs`).

Each rule hides a tenth of the ships, which have indexes on `(x, y)`, `chunk` and `owner`. The crowds are 5,000 players among 20,000 ships, over 30,000 moves.

| | Before | The first fix | Now |
|---|---|---|---|
| Rows for a box of 2 million ships, under `cloak <> 1` | 818 | Refused | 744 |
| For a live count of one chunk of 300,000 | 17 | Refused | 16 |
| Views closed, of 5,000 boxes that follow cameras | 0 | 1,831 | 0 |
| Rows to load one player's nine joins of avatars with ships | 331 | 360,000 | 314 |
| Joins closed, of 45,000, with avatars under `banned = 0 OR owner = :caller` | 0 | 45,000 | 0 |

`cloak <> 1 OR owner = :caller` gives about the same, and `cloak <> 1 AND owner <> :caller` adds 33 rows to a read.

**The test.** `tenants/hidden.rs` has the original case, also after a restart and a change of rule. In the query crate, `guessing.rs` has eleven kinds of guess under six rules, and `fog.rs` has the honest
games. Every generated test also runs on worlds with such rules, and `a_query_costs_the_same_with_hidden_rows_as_without_them` compares their costs.

**What it cost.**

- A table with a sieve has its indexes and keys twice in memory. A write that moves a row in two indexes took about 2 µs, where it had taken 1.1 to 2.
- The copies are built on the world's thread when a copy starts. That took 0.7 s for 2 million rows, and grows with them. They were also built at the switch of an upgrade, which was a bug, [N75](N75-switch-rebuilds-visible-indexes.md).
- A rule that differs from player to player needs the index that [SQL.md](../../../docs/guide/sql.md#who-sees-what) names, and one with a pattern has none. Without it a query reads the whole table, and is refused from
  one or two million rows, or from 250,000 for a live total. Under `cloak <= (SELECT …)`, 1,830 of the 5,000 boxes were closed without `(cloak, x, y)`, and none with it.
- Under `owner <> :caller`, following 45,000 joins over 30,000 moves took 2.5 s where it had taken 1.3, on a busy machine and in a build with more checks.
- A box that is itself the rule costs 324 rows to load, where it had cost 238, and takes about 40% longer to follow.

The queries that lost their index are a bug, [N50](N50-rules-that-no-index-serves.md).

**What a second reader found.**

- **A wrong answer after an upgrade.** A live query was carried over with the sieve that it had been planned for. If the upgrade put a list before a column that the rule tests, the store's new sieve kept
  fewer rows, and the query missed the rest. A carried plan now takes the new catalog's sieve. A join that relied on the old one, or on a column that is no longer unique, is planned again.
  The last two tests in `upgrades.rs` show these.
- **A live join whose unnarrowed table has `owner <> :caller` closed all 45,000 views.** It now stays a join if both its columns are unique, and none is closed. A row that an exception hides is passed over
  free, for up to 64 feeds that rule out one value. Any more pay for every change, whatever they have guessed (`live/join/excepted.rs`). The tests are in `exceptions.rs`.
- **No audit covered the test that the store applies,** once a publish had replaced the catalog that it came from, nor a join's copy of it. The store now takes the new catalog's at each publish
  (`a_sieve_that_is_given_again_takes_the_place_of_the_last`), and the audit of feeds compares a join's with theirs
  (`a_flip_in_what_a_join_takes_for_visible_is_caught`).

What costs still show is [N40](N40-what-costs-still-show.md).
