# A tick that outgrows its budget

## The problem

In a trial of an action game, 2,000 monsters bunched up, and their tick passed its 10 ms. It was rolled back, so the crowd never thinned, and it failed for 14 minutes.
The status looked healthy, `timers list` was empty, and the only alert was a warning after five minutes. In the same trial an HTTP call met an untrusted certificate, and nothing said so.

## Letting a reducer shed work

| Option | Why, or why not |
|---|---|
| Let a tick run late instead of failing | Every player of the world waits for it, and there is still some limit at which it fails for ever |
| Commit what a tick had done when it ran out | It breaks the rule that a transaction is all or nothing |
| **Tell the reducer what is left** | Chosen. Work is counted by our own pass, so the answer is the same on every copy and in replay |

The answer is in whole microseconds, and leaves out the clearing up, which is charged afterwards. Counting that would take a scan of the card map at each question, and it is small unless memory has grown.
A test has a TypeScript reducer keep garbage until a tenth of 10 ms is left, and it commits.

**TypeScript does not get an import.** The first plan gave both languages the import `budget_left`. But every TypeScript module has the engine's imports, so none could then have been published until its cluster was at revision 8, and
binaries of the last release would have refused all of them. Renaming the import when a script does not use it would have given a wrong number to a script that computes the method's name.
So the engine asks through `outside`, which it already imports. Before revision 8 that fails in the same words as on an old binary. The builder declares a resource if the script has the word, so that the publish is refused early and plainly.

**The profiler would have been misled.** It finds where work goes by running a call again with smaller budgets. A reducer that reads its budget would stop early in each, and every sample would land in its last lines.
So those runs are told the whole budget.

## Showing a timer that keeps failing

- **Each row is followed by itself.** A count of failures in a row for each reducer is simpler, but one stuck zone among four would never reach two. At most 8 rows of a table are followed, and a row gives up its place when it succeeds or is deleted.
- **It is no part of the state.** Every copy runs every timer, so each works it out, and a restarted one knows again after three runs. It is kept with the copy's metrics, which outlast its sleep.
- **Three failures ring the alarm,** and the alert waits one more scrape. For a tick that is under 45 s. A timer that repeats hourly takes two hours, which is the price of not paging for one bad run.
- **Lateness** is the logged time less the due time, so it is the same on every copy. What a copy adds to that is its `lag_seconds`.

## Why an HTTP call is failing

Logging each attempt would add replicated state and an entry for each retry. So the primary keeps the last error of the 64 oldest calls that have failed, and `outbox show` asks it.
After a failover the count of attempts starts again, as the call's time does. The node's log has one line when a destination begins to fail.
