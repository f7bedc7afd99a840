# Queries at a stated rate

## The problem

A survey of what games ask for found nine kinds of query that could not be live at all: any `GROUP BY`, `OFFSET`, `MIN`, columns of two tables, a join of three, a limit or a count
over a join, `LEFT JOIN`, `NOT EXISTS` and a radius. A game's only way round was to ask again and again. That runs on the world's thread, once for each player, and sends every row every time.

Following each of those incrementally needs an operator of its own, with state. The rule that was missing is simpler: **whatever can be run once can be run again.**

## The design

A live query may end with `EVERY 500 MS`. It is planned as a one-off query, so it has the same rules and limits.

| Part | Where | What it does |
|---|---|---|
| The feed | `query/src/live/sampling.rs` | It is an ordinary feed that no change finds. So loading, memory, lanes, upgrades and the mirror's tables need nothing new, and a change of view is still one swap with its first rows |
| The series | `gateway/src/samples.rs` | Equal queries on a gateway share one. It has the time of its next run, and a hash of each of its last rows |
| The round | `views/src/sampler.rs` | One job runs all that are due, over one frozen view of the mirror, and skips those whose tables have not changed |

**A result is a list.** A one-off query may give the same row twice, and its order is often its point. So a sample is sent as pieces: a row, or a run of the rows that the client had.
A watcher who lacks the last sample is sent only rows, which replace whatever it has. That one rule serves a newcomer, a resumed view and a reader who was too slow for a sample, so nothing is kept for any of them.

**Each run is charged to one watcher's allowance for reading,** in turn. One who has spent it is passed over, and the run is skipped if all are. So a costly query comes less often, and no one is closed for it.
A result that the rows no longer allow, such as one of over 4,096 rows, ends as a sum that does not fit does.

## Options

| Option | Why not |
|---|---|
| Have the client library poll | It needs no change to the node. But 5,000 players' equal queries are run 5,000 times, on the world's thread, and all rows are sent |
| Run it in the view actor, and send ordinary updates | The view would no longer be at one position, so promise 9 would fall for everything in it |
| Key the rows, as other results are | A join has no key, and a leaderboard would lose its order |
| Key each row by its place | One row that enters at the top would resend them all |
| Keep the last rows, and not their hashes | Up to 1 MiB for each query of each guest, against 32 KiB. The hashes are keyed by the node's secret, so no player can write two rows that collide |
| Keep the plan | It has no seal, so a flipped bit in a rule would last as long as the watcher. Each run plans from the sealed text |
| Hold a sample until a paced view has reached it | A held message can be overtaken by a change of view that gives its id to another query. So a sample is sent at once, and may be ahead of the view |

## A wrong guess

The first rows were taken to be as of the swap that brings them. But a job may read them earlier, and other queries are then brought up to date by changes that this one never gets.
The simulator found that in its twentieth seed. The result's description now ends with the position at which its rows were read.

## What it does not do

- **It adds nothing to what a player may ask.** Arithmetic and `LEFT JOIN` are still an administrator's, and no one has `EXISTS` or a subquery with totals. So four shapes of the `queries` benchmark are refused even with a rate.
  Reports were not written to keep hidden rows out of their cost, so giving them to players needs the tests of secrecy first.
- A result's position was thought to rise on one connection, and to go back after a move to a node that is behind. [Both were wrong](../bugs/queries/B8503-refresh-takes-a-sample-back.md).
- Each gateway runs its own series, so a node with four runs a shared query four times.
- The first sample after a load sends all the rows again, since the load's hashes are not kept.

## A second reading

It traced a sample through upgrades, changed rules, lanes, slow readers, resumes and the three clients. No hidden row or wrong sample was found: each run is planned under the present rules, and an upgrade that touches any of its tables drops the view.
Four faults were found by reading, and each now has a test.

| Fault | The rule now |
|---|---|
| A result that grew too large closed its watchers, who then *resumed*, and were closed again by the next sample. None was told which query to leave out until its client gave up resuming, which by its timers takes 30 s or more | A resume runs the query, once for a round, and gives way to a load if that fails |
| A run was skipped if the watcher whose turn it was had no allowance. One guest in debt, with the query under 1,024 ids, could so hold up a shared leaderboard for 1,024 gaps | The first watcher who can pay does |
| A reload kept rows whose hash matched, but that hash leaves out their order | A sample is never kept by its hash |
| `SELECT *` over a join could have more than the 256 columns that the Rust client takes | It is refused |

The first has a price: a view whose sample reads more than a resume may is loaded by its hashes after a failover. Remembering failures in the view actor would be free, but a client may come back to another node.

**Left:**

- Rounds are first come, first served, and a series that is skipped still has its place in one. So each player with 1,024 personal queries at 50 ms can delay others' samples by a round, which is 10 ms at least.
- An administrator's sample has an administrator's budget, and the other samples of its gateway wait for it.

## Players compute, and take turns

Both of those, and the first thing that it did not do, have since been built.

**Reports are for players too.** Three things had kept them an administrator's.

| The risk | The rule |
|---|---|
| An error, such as a division by zero, tells of a row | Nothing is worked out for a row until its rule has shown it. The ordinary planner finds a report's rows, and applies rules as it always did |
| `LEFT JOIN` read whole tables, or looked keys up in any index | A unique key pays the toll that it pays in any join. Any other key under a rule is asked for as the player could ask for it, so the planner keeps its cost from telling. If that would read all that the rule leads to, those rows are read once |
| A formula's work and memory were bounded only by its length | Each pass along a value is paid for, and a formula needs room for its copies. A list of a million bytes becomes 32 MB of values |

The tests of guessing now have these shapes under all eight rules. Another compares each player's answer with an administrator's in a world without the hidden rows, by formulas that divide by zero on any hidden one.

**A radius** would have read the whole table for each of 5,000 players, twice a second. A sum of squares under a constant now gives a box, a little too wide, for the planner.
**`EXISTS`** is read as the `IN` that means the same, with nulls left out on both sides. So `NOT EXISTS` is live without a rate, and needed nothing in the engine.

**Costly samples delay no cheap ones.** There are four sizes, each with rounds of its own: up to 16,384 rows, 262,144, a player's whole budget, and beyond. A run is stopped at its round's size and tried in the next, so a query that grows suddenly holds up no one.
Within a size, players take turns by self-clocked fair queueing. A shared series counts against the watcher who has least waiting.

| Option | Why not |
|---|---|
| Only fair queueing | One run cannot be interrupted, and an administrator's may take minutes |
| Only sizes | A player's 1,024 cheap queries would still fill a round |
| A rate limit for each player | The allowance for reading is one already. It bounds what a player takes, and not how long others wait |
| Sizes by the last cost alone | The first run, or one after the table has grown, would be in the wrong round. Stopping it wastes at most an eighth of its work |

**Seed 91570** of `misstep_while_checks_wait_for_company` was the simulator's fault. The limit of 4,096 rows and 1 MiB is documented, and bounds what a guest can make a gateway keep.
The refusal is now excused only if the model's own result was over that limit since the client asked.

**Left:** many guests have a turn each, so a crowd of them lengthens a size's rounds as a crowd of honest players would. All sizes share the node's threads for jobs.

**A fourth risk was missed at first: planning.** The binder of formulas had only ever met administrators. Timing fourteen hostile texts of 16 kB found a sum of 8,000 terms with one decimal that took 8 s,
and a numeral of 14,000 digits in an `IN` of 1,000 values that took 100 s, on the gateway's thread. A player's query now has at most 512 terms, and numerals of 48 characters. The worst that we could then write took 20 ms on a loaded machine, and its plan's size is charged for that.
The long numeral is now passed over for everyone. An administrator can still write the long sum.

## A second reading of what players compute

It timed 25 hostile texts against what each was charged, on a loaded machine, once each. An honest row took about a microsecond there. Each fault has a test in `computing.rs` that failed before.

| Fault | Before | The rule now |
|---|---|---|
| Looking for a radius compared a product's two sides by writing them out. `DATE_TRUNC` has its argument twice, and subqueries in it are shared, so each 94 bytes of text made that 16 times as long | 6 ms for 320 bytes, and 65 ms for 414. At 800 it ran out of memory, before any term was counted | Only distances are compared, and their subqueries compute nothing |
| A report's sort stepped to each key from the start of its row, and no comparison was charged | 24 s for 2,000 rows and 246 keys, charged as 94,000 rows | A comparison is one pass, which is paid for from eight keys or 2 kB. That sort takes 0.6 s, and is charged as 714,000 |
| The ordinary planner sorted by a repeated column again. This was older | 0.4 s for 2,000 rows, which is what the world's own thread allows | Repeats are left out, as a live list's were. It takes 1 ms |
| A constant was free, and `ORDER BY 1, 1, …` copies a formula | A plan of 3.5 MB counted as 449 bytes, and a row took 78 µs for each that was charged | Copies count in the plan, and passes along a constant in the budget |
| In `EXISTS`, any `a.b` of no table of its own named the outer row, even a struct's field | A wrong answer, if both tables had that column | It must be the name of an outer table |

**No hidden row showed,** by an error, a null, a count or a shared series. Costs were compared under eleven rules, for right and wrong guesses by `LEFT JOIN`, `EXISTS` and counts, with and without 300 hidden rows.
Under rules that can be published, they differed only with `owner NOT IN (…)`, where a key that the rule excepts costs a row less. That tells what the rule's subquery finds and nothing of the hidden rows, and belongs to [N40](../bugs/queries/N40-what-costs-still-show.md).

**The checker of seed 91570 is as strict as the manual.** It excuses one message, and only if the model's own rows were over the limit. The model's limits are the product's constants, so it would not notice a change to those.

**Left:** `DATE_TRUNC` can repeat a subquery 32 times, so a player's worst planning that was found is ten times a plain query's, or 27 ms. An ordinary sort by many different columns of a wide table is still charged by the row.
