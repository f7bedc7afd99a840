# An outside check of clients and connectors at 495c5681

No acknowledged call was lost or ran twice under faults, and no view was wrong. The check found 24 bugs, most of which need no fault.
B1901, B1923 and B1910 destroy rows, B1902 brings deleted rows back, and B1903 leaves a player online for good.

Everything ran on the unchanged release binary, as separate processes on loopback, on a busy machine.
Nodes had one gateway each, and otherwise default settings but for those that a scene names.

## What was run, and held

**Load under faults.** Two runs, of four and six minutes, had four nodes and a module in TypeScript that takes accounts.
Four TypeScript and three C# clients played, beside HTTP calls, imports and repeated webhooks. The second run added psycopg 3 and one-off queries.
There were 133 publishes, which moved columns and tables and changed a reducer's parameters, and 140 faults or moves: kills, kills of every node, SIGTERMs, pauses, failovers, drains and changes of read copies.
The module counted each request's effects in a table, which was compared with the answers. The checker was never shown a planted bug.

| What | How many | Result |
|---|---|---|
| Committed calls | 92,206 | None was lost or doubled, and no refused call ran. No reply came before its update |
| Updates of TypeScript views | 268,765 | No sum was torn, no position fell, and no event was missed unannounced or repeated. The C# views passed the same checks |
| Webhooks that were answered 200 | 10,174 | Each was sent until it had two such answers, and ran once |
| Timers, and HTTP calls to a failing service | 9,220 of each | Each timer and outcome ran once. Each call kept one key of its own, in 13,843 attempts |
| Imports; writes by PostgreSQL's protocol | 6,122; 5,843 | Each was there, and no refused one was |
| One-off queries on a socket | 3,484 | None was stale |

No session was left online. Some HTTP requests were redirected during moves, which is B1407.

**Sleep.** Eleven worlds slept, with `--sleep-after-ms 20000`. Two nodes were restarted in turn, and then all three were killed together.
After six minutes an import's part was still there, a webhook and a key were still remembered, and a template made a match. An idle connection by PostgreSQL's protocol woke its world and wrote.
Clients that were offline for six and for eleven minutes learned their calls' outcomes. A timer that was due after eleven minutes fired within a millisecond.
The same scene passed on default settings, where no world slept, which is B316.

**A restore under live clients.** In two runs a world was deleted and restored to an earlier position, under three TypeScript clients. Their views equalled the restored world, no position fell, and each was told that it had missed events.

**Scans beside writes, in Rust.** 4,000 generated calls, with one or two open scans in either direction, matched a model.

**Single probes.** About 70 queries of PostgreSQL's catalog, or of no table, were right or refused. Bodies that were cut short ran nothing.
Keyed retries of SQL writes and imports gave their first counts. A repeated webhook got no 200 while both replicas were paused.
Four kinds of live query stayed right when a new column took a renamed one's name. A call's 16,384 events all arrived.

B302, B304 and B306 showed again.

## The finds

The scripts were in `tests/known-bugs/clients-1`, and its `cases` lists them.
Run one with `run.sh NAME [ARGUMENT] [--control]`. It needs Node 20, `$REPRISE`, and `npm ci` in `$PROJECT`. B1916 also needs Mono.
Each showed in 3 runs of 3, and its control passed. Causes were read, and not confirmed by a patch.

### B1901. A date minus 30 is 30 microseconds earlier, so a DELETE of old rows takes the last month too

**Kind** lost data. **Takes** plain use.
**Breaks** VIEW-14: "SQL that is not in the guide is refused with an error". `docs/reference/postgres.md` offers "a cast of a constant". The guide says that times are microseconds, but not that a date's arithmetic differs from PostgreSQL's.
**Shows** `date_arithmetic`. `DELETE FROM visit WHERE began < '2027-01-31'::date - 30`. Expected the one row from before 1 January, as in PostgreSQL 15, or a refusal. All three went. psycopg 2 and 3 select the same wrong rows for `%s - 30` with a `date`. The control writes the earlier date out.
**Cause** `crates/query/src/sql/literal.rs:108` turns a date into a plain number, so arithmetic cannot tell. `SET at = DATE '…' + 1` adds a microsecond too (seen). A binary `date` loses its type in `postgres/arguments.rs`.

### B1902. After a release changes a key's column, importing an older export brings deleted rows back

**Kind** wrong answer: a spent item returns. **Takes** plain use.
**Breaks** RUN-17, and `docs/operate/backups.md`: if "the row has been deleted, the whole import is refused with `row_changed`".
**Shows** `deleted_row_returns`. Export `item`. A player uses one up. A release widens `id` from `u32` to `u64`. Import the export, with one line added. Expected `row_changed`. It exits with 0, and the item is back. `renamed` and `moved` show the same for a key that is renamed, or changes places with another column. The control has no release.
**Cause** `crates/world/src/game/edits.rs:140`. A stamp hashes each column's name and packed bytes, by place. If the key's hash differs, the line is taken for a new row whose key was edited, and is not checked. Only the number of columns is compared with the stamp's.

### B1903. A release that begins to take accounts makes `disconnect` fail for players who have just left

**Kind** wrong answer. **Takes** plain use: a player whose link broke within five seconds before the switch.
**Breaks** TIME-9: "`disconnect` always runs". `docs/operate/security.md`: any reducer of such a module can read the account.
**Shows** `upgrade_to_accounts`. A signed-in player's link breaks. A release adds `{ account: true }`, and its `disconnect` reads the account. Expected the player to leave. `disconnect` fails with "an upgrade has just begun to take accounts; try again", nothing tries again, and the player's row stays. In the control the link breaks after the release.
**Cause** `crates/gateway/src/switch.rs:46` gets accounts by closing signed-in players' connections. A session that does not come back never gets one, and `crates/sandbox/src/host/outside.rs:130` fails its hook. B1101 and B1312 end in the same way from other causes. That closing was seen too, against UPG-1's "no player is disconnected".

### B1904. One enum's typed error reads as another's, with a wrong value

**Kind** wrong answer. **Takes** plain use: two enums of errors that share a variant's name.
**Breaks** `docs/guide/clients.md`, Typed errors: "Any other error reads as none".
**Shows** `typed_errors other`. A reducer fails with `BankError.TooPoor(5)`, an `i32`. `ShopError.of(error)` gives `TooPoor(2147483653)`. In the control the names differ.
**Cause** The message names the variant, but not its enum (`writeRefusal` in `sdk/typescript-module/src/refusals.ts`, `crates/types/src/type_names.rs:30`). All three clients match by that name alone. Only TypeScript was run.

### B1905. A typed error with a value of about 1 kB reads as none

**Kind** wrong answer. **Takes** plain use.
**Breaks** `docs/guide/clients.md`: "A game gets the variant as it would any enum's". That page names no limit. `docs/reference/metering.md` says that errors are cut.
**Shows** `typed_errors long`. A reducer fails with `Missing`, and a list of 120 ids. `ShopError.of(error)` gives none. The control has 60.
**Cause** The value is hexadecimal at the end of the message, which `MAX_TEXT_BYTES` (`crates/sandbox/src/limits.rs:49`) cuts at 2,048 bytes.

### B1906. A job that sweeps an index's range pays the wrong players

**Kind** wrong answer. **Takes** plain use, with a slip. By its types `tsc` would object, but a publish does not run it.
**Breaks** "Every row that exists throughout is visited exactly once" (`sdk/module/src/sweep.rs`), whose rules TypeScript shares.
**Shows** `sweep_of_a_range`. `paydays.sweep(job, purses.by.guild.equal(2), 100, pay)`. Expected guild 2's two purses to be paid, or a failure. Only a purse of guild 1 is paid, and nothing fails. The control sweeps the table and tests the guild.
**Cause** `sdk/typescript-module/engine/scans.c:391` replaces the range's lower bound with the cursor, a primary key, whatever the index.

### B1907. An old client goes on reading a column that a migration has put in other units

**Kind** wrong answer. **Takes** plain use, as in the guide's own example.
**Breaks** `docs/guide/upgrades.md`: after a column is computed "with a migration function", earlier clients "get an error that names it". RUN-14.
**Shows** `converted_column`. A function turns kilos into grams, and `u16` into `u32`. Expected `outdated_client`. The client stays open, and shows 9,000 for 9 kilos. The plan says "clients carry on". With `same`, the type stays and a column is added. The control changes the type to `f64`.
**Cause** Clients and `tell_of_columns` (`crates/types/src/upgrade/steps.rs`) compare types alone. Nothing tells a client that a function made the values.

### B1908. A CSV export beside a rename has an empty column

**Kind** lost data, in the file. **Takes** plain use: a publish during an export.
**Breaks** ORD-7: a query reads the state at one position.
**Shows** `export_beside_a_rename`. `guild` becomes `clan` while a proxy holds the rows of `export --plain --format csv`. Expected the guilds, or an error. It exits with 0, and every `clan` is empty. In the control the publish comes first.
**Cause** `crates/cli/src/tables/export.rs:127` asks for the schema after the rows, and a name that a row lacks is written as null.

### B1909. A call that was made in one match runs in the next match of that key

**Kind** wrong answer. **Takes** an ordinary fault: a player who is offline for over a minute.
**Breaks** The brief: each world is "its own database". RUN-18 names only requests that would destroy data, and `docs/reference/protocol.md` has unsent calls go to the next session, so no entry forbids this outright.
**Shows** `later_match`. An offline player resigns. The match expires, the party asks for its key again, and the link returns. Expected the call to be refused. It commits, and the player has lost the new match. `defaults` shows it with the usual 60 s. In the control the party takes another key.
**Cause** A client knows its world by name alone. `createMatch` (`sdk/typescript/src/matches.ts`) drops the nonce, and the options have no place for one. On `session_expired`, `session.ts` opens a session in whichever world has the name. B503 is in the same branch.

### B1910. After `SET TIME ZONE`, a `timestamptz` is still read in UTC, so a DELETE takes nine hours more

**Kind** lost data. **Takes** plain use.
**Breaks** VIEW-20: a setting "that would change what answers mean is honoured or refused". `docs/reference/postgres.md` says that zones have no effect, so the two pages disagree.
**Shows** `sql_answers zone`. In `Asia/Tokyo`, delete what began before `'2027-01-31 12:00:00'::timestamptz`, which PostgreSQL 15 reads as 03:00 UTC. Expected one row, or a refusal. Two went. The control works in UTC.
**Cause** `HARMLESS` in `crates/server/src/front/postgres/settings.rs` has `timezone`, and `crates/query/src/sql/literal.rs:88` takes a `timestamptz` with no offset.

### B1911. `SELECT banned NOTNULL` gives the column itself

**Kind** wrong answer. **Takes** rare: PostgreSQL's postfix `NOTNULL` or `ISNULL`. **Breaks** VIEW-14.
**Shows** `sql_answers notnull`. For `FALSE`, expected true or a refusal. Got false. The control selects a plain column.
**Cause** `alias` (`crates/query/src/sql/select.rs:143`) takes the operator for a name.

### B1912. `COALESCE` changes how an `f32` compares, so a DELETE takes another row

**Kind** wrong answer. **Takes** plain use.
**Breaks** `docs/guide/sql.md`: "`0.1` finds what is shown as 0.1". PostgreSQL has no such rule.
**Shows** `sql_answers f32`. `DELETE … WHERE COALESCE(weight, 0) > 0.1` takes the row that weighs 0.1. The control has no `COALESCE`, and leaves it.
**Cause** Inferred: `COALESCE` widens the `f32` to an `f64` (`crates/query/src/compute`), and the constant is then compared as an `f64`.

### B1913. `COMMIT` of a transaction whose write was refused answers `COMMIT`

**Kind** wrong answer. **Takes** plain use: a script that goes on after an error.
**Breaks** No entry. In PostgreSQL's protocol that answer means that every statement took effect, and PostgreSQL 15 answers `ROLLBACK`.
**Shows** `sql_answers commit`. `BEGIN`, a `DELETE` that is refused, and `COMMIT`. The control ends in `ROLLBACK`.
**Cause** `crates/server/src/front/postgres/session.rs:386`. A session has no state for a failed transaction.

### B1914. After a refused `BEGIN`, a connection cannot write even once a pool has reset it

**Kind** broken promise. **Takes** plain use. **Breaks** `docs/reference/postgres.md`: `DISCARD ALL` works.
**Shows** `sql_answers discard`. `BEGIN ISOLATION LEVEL SERIALIZABLE` is refused, and the connection says that it is idle. After `DISCARD ALL`, a `DELETE` is refused. The control has no `BEGIN`.
**Cause** `session.rs:416` leaves `has_refused_begin` set.

### B1915. Each import adds the row with id 0 again

**Kind** wrong answer. **Takes** plain use: a sheet whose ids begin at 0, for a key that auto-increments.
**Breaks** `docs/operate/backups.md`: "An imported row takes the place of any with its primary key". The command advises importing a file again after a doubt. `docs/guide/modules.md` does say that an insert of 0 gets the next number.
**Shows** `import_of_id_zero`. Two imports of ids 0 and 10 leave 1, 10 and 11. Expected the file's rows, or a refusal as `UPDATE` gives. The control begins at 1.
**Cause** `upsert` in `crates/world/src/game/import.rs` lets the store number the row.

### B1916. An old C# client reads a widened float as infinity

**Kind** wrong answer. **Takes** rare: a value beyond 3.4e38.
**Breaks** RUN-14, and `docs/guide/clients.md`: it closes "at the first row that does not" fit. `upgrades.md` says so only of whole numbers.
**Shows** `wide_float`. `f32` grows to `f64`, and a row has 1e300. Expected `outdated_client`. Got infinity. The control has 1e30.
**Cause** `sdk/csharp/src/Wire/Evolution.cs:100` casts without a check. So does `project` in `crates/types/src/evolution.rs`, for Rust.

### B1917. Removing a callback also removes another registration of the same function

**Kind** broken promise. **Takes** plain use. **Breaks** "Removes the callback that it came from" (`sdk/typescript/src/signal.ts`).
**Shows** `shared_callback`. Two panels pass one `draw` to `onUpdate`, and one closes. The other is never called again. In the control each has its own function.
**Cause** `Signal.add` removes by the function's identity.

### B1918. `useRows` keeps its error after a lost query has come back empty

**Kind** wrong answer. **Takes** plain use, after a query was impossible for a while.
**Breaks** `docs/guide/clients.md`: "The query comes back by itself".
**Shows** `hook_keeps_error`. A subquery passes 1,024 values, and then shrinks. The client has the query again, with no rows, and the hook still gives the error. In the control it has one row.
**Cause** `sdk/typescript/react/store.ts` clears the error only when a row changes. By reading, `useEvent` never clears it.

### B1919. Closures share a variable after `continue` in `finally` overrides a `return`

**Kind** wrong answer. **Takes** rare. **Breaks** "A package works if it needs only the language itself" (`docs/guide/typescript.md`).
**Shows** `script_answers finally`. Three turns each capture their own `const`. Node gives 1, 2, 3, and a reducer 3, 3, 3. The control has no `return`.
**Cause** Inferred: a `return` closes no scopes before it runs `finally`. `unwinding` in `sdk/typescript-module/engine/edits.js` mends only exceptions.

### B1920. A script's `toLocaleDateString` and `localeCompare` ignore their options in silence

**Kind** wrong answer. **Takes** plain use. **Breaks** The same sentence. The guide says that there is no `Intl`, but these methods exist.
**Shows** `script_answers locale`. With `timeZone: "Asia/Tokyo"`, 22:00 UTC on the 30th is the 30th. Expected the 31st, or a failure. The control asks for UTC. `"Ann".localeCompare("ann", undefined, { sensitivity: "base" })` is -1 (seen).
**Cause** Inferred: QuickJS's methods read no locale or options, and `sdk/typescript-module/src/globals.ts` does not refuse them.

### B1921. A script's `TextDecoder` takes bytes that are not UTF-8

**Kind** wrong answer. **Takes** rare. **Breaks** The same sentence, which names `TextDecoder`.
**Shows** `script_answers decoder`. Two encoded surrogates become an emoji, where Node gives six replacement characters. The control has that emoji in UTF-8. `ignoreBOM` is ignored too (seen).
**Cause** `globals.ts` uses the engine's lenient decoder, and then `toWellFormed`.

### B1922. Each part of an import is said to have run under an earlier module

**Kind** wrong answer, harmless. **Takes** plain use. **Breaks** `docs/reference/http.md`, on `omitted`.
**Shows** `part_of_an_import`. The world has had one module. `part` answers with `"omitted": "the call ran under an earlier module…"`. So does `discard` (seen). The control imports in one request.
**Cause** `crates/api/src/describe.rs:33` reads the empty result as counts.

### B1923. A line that is added to an export overwrites the row of a player who took that id meanwhile

**Kind** lost data. **Takes** plain use. The next id is the one that both the administrator and the counter choose.
**Breaks** `docs/operate/backups.md`: "A change that was made since the export is never overwritten". The same section says that "rows without a stamp are not checked", of plain exports.
**Shows** `added_line`. The export ends at id 1, and gets a line with id 2. Bob crafts item 2. The import exits with 0, and Bob's item is gone. `--replace` does the same, though it knows the table's hash (seen). In the control the line has a free id.
**Cause** `edit` in `crates/api/src/edits.rs` gives a line without a stamp `Expected::Anything`, even in a file whose other lines have stamps.

### B1924. An index that is named after the due column is replaced in silence

**Kind** wrong answer. **Takes** rare, with a slip. **Breaks** `docs/guide/typescript.md`, on `indexes`.
**Shows** `index_named_due`. A table of timers declares `indexes: { due: ["owner", "due"] }`. `by.due.equal(owner).count()` is 0 for a player who has one. Expected 1, or a refused publish. The control has another name.
**Cause** `declareRows` in `sdk/typescript-module/src/tables.ts` spreads its own index over the module's.

## Earlier leads

| Area | Lead | Result |
|---|---|---|
| Clients | A hook's error stays after its query comes back empty | B1918 |
| Clients | One unsubscribe removes a function twice | B1917 |
| Clients | C# under faults, read copies, and restores under live clients | Held |
| SQL | `SET TIME ZONE` has no effect | B1910 |
| SQL | `COALESCE` of an `f32` | B1912 |
| SQL | A failed transaction's `COMMIT`; `DISCARD ALL` after a refused `BEGIN` | B1913; B1914 |
| SQL | `""` in CSV becomes null | It does. The manual says that an empty cell is null |
| SQL | A long subject before a long `IN` | One such `DELETE` was refused as `query_too_costly` in 45 ms |
| SQL | An argument of 2⁶³ or more | psycopg 2 and 3 get the right rows. asyncpg was not run |
| Modules | Closures after `continue` in `finally` | B1919 |
| Modules | `localeCompare` | B1920 |
| Modules | A new `WeakRef` is empty | Not while its target is held |
| Modules | `sweep` over an index's range | B1906 |
| Modules | Upgrades with WebSocket sessions | Held under load, but see B1903 and B1907 |
| Design | Old bindings after `f32` grows to `f64` | B1916 |
| Studio | Id 0 for a key that auto-increments | B1915 |
| Studio | An added line has no stamp | B1923 |
| Studio | A rename during a CSV export | B1908 |
| Studio | A field that JSON names twice | The last counts, as a unit test requires |
| Studio | An unquoted comma spills into a column of notes | It does. The line is valid CSV with the header's number of cells, so nothing can tell |

## Not tried

- The Rust client was read, and not run. Its leads stand: a panic in `refresh_token`, and its side of B1904, B1909 and B1916.
- node-postgres, asyncpg, JDBC, a browser, TLS, rewinds under live clients, and cuts between nodes.
- An import that races a change of its own table. B802 with a budget of 10 ms. Upgrades at the quota, or while the revision rises.
- `#N/A` in a text column, and a repeated `reprise sql` after a doubt. The leads on JWTs, snapshot flags, disk quotas and joining nodes.
- By reading, a release that adds `connect` and `disconnect` runs only the second for those who are already there.
- By reading, a typed query applies `where` before an earlier `limit`, and a second `limit` replaces a smaller first one, in all three clients.
- By reading, adding an `every` column with no default makes each waiting timer repeat at the shortest period.
- By reading, a failed timer that one upgrade could not convert stays unusable after a rollback.

The scripts of bugs that have been fixed since are in commit 659b060b.
