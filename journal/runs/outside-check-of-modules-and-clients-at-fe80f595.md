# An outside check of modules and clients at fe80f595

A model that did not write them read the changes since 495c5681 to jobs, migrations, metering, rankings and the three clients.
It ran each scene on three nodes of the release binary. There are eight finds, and the fixes brought three: B2301, B2302 and B2307.

Run a scene with `tests/known-bugs/clients-2/run.sh NAME [--control]`, given `$REPRISE` and `$PROJECT`. Each control passed.

## What held

- **A log of 495c5681.** It had refused writes that met a large row, a migration that used a table and random numbers and ran twice, a dropped counter, an ended session and a repeating job. All nodes were killed, and started with fe80f595. They replayed it, rose to revision 7, kept their rows and agreed in their hashes. This was one run, and it did not compare the two binaries' hashes at one position.
- **Modules and a client of 495c5681,** in TypeScript. The client stayed subscribed through that upgrade and two publishes, and an old module's migration ran. A reducer that makes eight refused writes against a row of 300 kB passed before and now fails, as B802's price implies.
- **Ended sessions.** An old client that was offline got `forbidden`, even after every node had been killed and started.
- **Rankings under a rule.** In `rankings`, 8,425 comparisons of live views with a model agreed, over four sets of indexes. A fifth also had a one-off query.
- **The scenes of B503, B505, B511 and B512** pass.

## B2301. The end of a sweep overwrites what its reducer wrote to a repeating job's row

**Kind** lost write. **Takes** plain use. **495c5681** passes, so the fix to B801 brought it.
**Breaks** "Committed effects equal running the transactions one at a time" (the brief): a committed write is undone by the SDK, with no error.
**Shows** `job_row`, 2 of 2. A reducer counts its rounds in the job's row, clears `every` at the third, and then sweeps a table that fits one slice. Expected: 30 gold, and no job. Got: 60 to 70 gold and rising, with `round` still 0. The control writes the row after the sweep.
**Cause** (read) `sdk/typescript-module/src/jobs.ts:49` stores the whole of the reducer's argument, to change only its cursor and due time. So does `sdk/module/src/sweep.rs:88`, which was not run. Slices before the last did so at 495c5681 too.

## B2302. After one read of over 100 ms, a Rust game's threads keep updates out

**Kind** hang, with stale rows. **Takes** plain use, with several threads. **495c5681** passes, so the fix to B1401 brought it.
**Breaks** "`tables()` is a read lock that any thread may take" (`docs/guide/clients.md`). B1401's entry rejects a design in which "threads whose guards overlap could keep updates out for good".
**Shows** `starved_update`, 2 of 2. Four threads each hold `tables()` for 20 to 30 ms at a time. One read takes 200 ms. The game's score then stays at 20 for the six seconds that were watched, while the world's reaches 280. In the control that read takes 30 ms.
**Cause** (read) `sdk/client/src/typed/lock.rs`. An update has priority only for the first 100 ms of its wait. After that every reader takes `read_recursive`, and the update never gets another turn.

## B2303. If one `refreshToken` never answers, `useWorld` keeps the former player for good

**Kind** security. **Takes** a token request that hangs. **495c5681** has it too: it is what is left of B501.
**Breaks** "It asks each new function for a token, at most once a second, and connects again if that is another player's" (`docs/guide/install.md`).
**Shows** `signed_out waits`, 2 of 2. Ann signs out, and the function of that render stays pending. Bob signs in, and buys eight seconds later. Ann pays. In the control that function fails.
**Cause** (read) `#check` in `sdk/typescript/react/sign-in.ts` holds `#isChecking` across the `await`, so no newer function is asked.

## B2304. For up to a second, `useWorld` gives the next user the former one's connection

**Kind** security. **Takes** plain use. **495c5681** has it too, for good (B501).
**Breaks** "Makes another if the options change" (`docs/guide/install.md`). The guide names the pause and advises `token`, but does not say that calls run as the former player meanwhile.
**Shows** `signed_out soon`, 2 of 2. The page has had Bob's function for 300 ms, and it answers at once. Bob buys, and Ann pays. The control waits three seconds.
**Cause** (read) `CHECK_PAUSE_MS` in `sign-in.ts`. A page that renders often is always in that pause.

## B2305. A guest who signs in by `refreshToken` goes on playing as the guest

**Kind** wrong answer. **Takes** plain use, with `--guests allow`. **495c5681** has it too.
**Breaks** The same sentence as B2303, which is new.
**Shows** `signed_out guest`, 2 of 2. A page connects with no `token`, as a guest. Bob signs in, and the page passes his function. Eight seconds later his purchase goes to the guest. The control passes his `token` too.
**Cause** (read) `#known` in `sign-in.ts` is set only once a node has refused the client, and `#check` does nothing without it. B501's entry has that condition, and the guide lacks it.

## B2306. Giving `every` to a new column deletes every repeating timer, without `--destroy`

**Kind** lost data. **Takes** plain use, with a slip. **495c5681** has it too: it is what is left of B808.
**Breaks** UPG-3, and "Take `auto` or `every` from a column, and publish with `--destroy`" (`docs/guide/upgrades.md`).
**Shows** `moved_period`, 2 of 2. A release keeps `gap`, and gives `every` to a new optional column. The plan says "start repeating the timers of `rent` by `period`". All five timers are gone two seconds later. The control only takes `every` away, and is refused.
**Cause** (read) `crates/types/src/upgrade/steps.rs:101` counts a loss only if no column has the role afterwards.

## B2307. `update` refuses the row that `insert` has just returned

**Kind** a working reducer fails once it is built again. **Takes** a script that `tsc` would object to. **495c5681** passes, so the fix to B804 brought it.
**Breaks** `insert` "adds a row and returns it" (`sdk/typescript-module/src/tables.ts`), and may leave out an option (B804's entry).
**Shows** `omitted_option`, 2 of 2. `heroes.update({ ...heroes.insert({ id: 0, gold: 0 }), gold: 10 })` fails with "`hero.nick` must be a value or null". The control's table has `auto`.
**Cause** (read) `sdk/typescript-module/engine/tables.c:189` returns the argument itself unless it numbered the row.

## B2308. A repeating job that a visit deletes comes back, unless that was in its last slice

**Kind** wrong answer. **Takes** plain use. **495c5681** brings the row back too, but B801 then kept it from paying again in this scene.
**Breaks** "A visit may have deleted the row, to stop it repeating" (`sdk/module/src/sweep.rs`).
**Shows** `job_deleted`, 2 of 2. A visit deletes the job in the first of three slices. Expected: no purse has over 10 gold. Got: 30 to 80, and the job goes on. The control deletes it in the last slice.
**Cause** (read) `jobs.ts:60` and `sweep.rs:103` store the job with `upsert`. Only the last slice asks whether its row is still there.

## Second reading

The tests were read, and not run.

| Changed test | As strict as before? |
|---|---|
| `payroll.rs`: the cursor of an earlier SDK | **At revision 6, yes. At revision 7, not quite.** Its heir in `upgrade/jobs.rs` sets `are_cursors_marked` itself. Neither shows that a real module of an earlier SDK gets `marks_cursors` false, and holds up an upgrade |
| `payroll.rs`: ending an absent session | Stricter. It keeps the old answer at revision 6, and adds a short outage and a snapshot. The later change to nonce 6 is right, since nonce 5 names the ended session |
| `payroll.rs`: `payroll()` | Yes. It is still at the newest revision |
| The two tests of `sdk/macros/src/reads.rs` | They went with the inference that they tested. The new rule excuses nothing unless it is declared, and has two tests. `consumes(tin)` is accepted for any mention of that word |
| Modules `witness-3`, `workshop-2` and `workshop-slip` | Yes. They only gain `consumes` |
| `crates/query/tests/generated` | Stricter. A fourth stream is added, and the first three draw as before |
| `review/tests.rs` | Yes. The old cases pass the newest revision |
| `imports.rs`, `loading.rs`, the macros' `tests.rs`, `projects.test.ts`, `language.ts` | Yes. Cases are added, and a function is moved |
| The conformance suite and its three players | Yes. Cases are added, and `close` gains a count. The test of B1403 uses a scripted node, so it shows that calls are sent, and not that they run |
| The simulator's model of sessions | Yes. It changes only under the new feature, and requires `forbidden` there |

## Leads

- In one run of `closing_calls`, 4 of 63 calls that were made just before `close()` had no effect. Four clusters were starting at the time. Ten more runs, with about 12,000 calls, lost none. A node may have refused them as overloaded, which a closed client cannot hear.
- By its code, `useWorld` takes each token that is not a JWT for another player. A function that gives a new pass each time would make it connect without end.
- Once a node has refused a fresh token, a client never asks for another until it is welcomed. One node with a wrong calendar, and then a long outage, may bring B508 back.
- At this commit only Rust modules name a typed error's enum, and no client reads that name (B1904).
- Not run: C#, modules in Rust, Rust's `call_json` and overflows, an upgrade that is converting as the revision rises, and a restore of a world with ended sessions.

The scripts of bugs that have been fixed since are in commit 659b060b.
