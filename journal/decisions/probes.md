# Derived queries as chains of probes

It replaces the triggers of [derived queries](derived-queries.md) and [sliding](cheap-lists-and-counts.md). [Templates](templates.md) have since changed how probes are moved.

## The problem

A survey of 26 shapes of live query, which is now the `queries` benchmark, found that plain ones are cheap and personal ones are not. At 5,000 watchers one thread has 33 µs for an action.
A box that follows me, fog, my rank, a market's page, my friends' top ten and my chat channels took 170 to 1,900. "Quests that I have not done" was refused from the 129th player on.

There were four causes.

1. **A subquery kept nothing.** When a row that it found changed, it was planned, read and hashed again, with every other subquery of its feed. Then a new plain query was anchored whole: 60 anchors out and 60 in, for one new cell of fog.
2. **A limit kept no rows.** With a subquery it could not slide, so it read and sorted everything again. Without one, each slide made a new plain query.
3. **A rank was searched for twice.** A score lies above half of all bounds before and after it changes. That was 5,000 tests to change six counts, and an operation for each row that passed each rank.
4. **`NOT IN` counted as a comparison that no index serves,** of which a table has 128.

The rule that was missing: **a change costs what it changes.**

## The design

A derived query is a chain of selections. A *probe* is one of them with the answers of the earlier ones filled in, and it keeps just what the next link needs.

| A probe that gives | Keeps | A change costs |
|---|---|---|
| A subquery's values | A count of the rows that have each | A merge into that list, and no read |
| First rows | Their places in the order, with eight spares and an eighth of the limit | One comparison beyond the last spare. A read only when the spares run out |
| Totals | Nothing. Its feeds have those | One addition |
| Ranks: counts that differ in one bound | The bounds, in order: a *ladder* | A batch's changes are sorted and swept along it, so each count that has changed is visited once |

A query of whole rows still ends in a plain feed, so joins, events and named columns are as they were.

A batch is `old probes ⋈ changes`, and then `changed probes ⋈ new tables`. The first half is one pass over the net changes for all depths, since it uses only the probes as they stood.
In the second, whatever a feed alone has is moved where it stands, and only the strips and the anchors that differ are touched.

**A probe is an ordinary selection with constants.** So gates, the planner's rules for hidden rows and the twin index apply to it unchanged, and rules with subqueries came along without a stage of their own.
What a probe keeps has a seal. A list's is a sum from which each place is taken off as it goes, so a flip in one outlasts that place, and the audit finds it.

**Loads and resumes still resolve a query from the tables.** That is the engine which this replaces, so a test compares the two after every batch (`stories::probes`), beside the generated tests' plain model.

## Options

| Option | Verdict |
|---|---|
| A library: differential dataflow, or DBSP | They copy tables into indexes of their own, and have no way to charge a step to a player. In the survey, differential's top lists took 423 µs where a sketch of probes took 5.5 |
| Run a touched query again | 36 to 850 times that sketch. It is what [`EVERY`](queries-at-a-rate.md) does, at a rate that the game chooses |
| A probe for each *value*, under a template that is planned once, as in the sketch | The fastest: 1 to 33 µs, for whole-number columns with no rules, patches or budgets. But it needs its own way to keep hidden rows out of costs, and a guild's members took 52 MB against 22. Not built |
| **A probe for each selection, shared by equality** | Built. Members of a guild share one, and secrecy needed nothing new. A move still plans its strips, and hashes its values |
| Boundaries of ranges in the R-tree, for ranks | It would find the right feeds, but once for each row. Under a job that is 1,250 for each change, where a ladder has one pass for the batch |
| A side chain that vetoes rows, for `NOT IN` | Not needed. The plain query that it comes to was always cheap, since nearly every test of it leads to an update, and the budget for idle work covers the rest. Only the allowance was wrong |

## What it bought

Microseconds of live queries for an action, at 5,000 watchers, from `./x bench queries`. These are single runs of the two engines side by side, built without LTO, on a machine at a load of about 100, where many clients reconnected. They show ratios, and are not figures to quote. No answer was wrong.

| Shape | Before | After |
|---|---|---|
| A box that follows me, and in a crowd | 178, 302 | 105, 211 |
| Fog | 263 | 125 |
| Three and four nested subqueries | 218, 255 | 70, 66 |
| My guild | 215 | 151 |
| My rank, and under a job that resets them | 435, 1,006 | 58, 414 |
| My rivals | 1,070 | 159 |
| Friends' top ten | 1,770 | 91 |
| A market's page | 492 | 60 |
| A chat, my chats, and without those I block | 70, 3,933, 1,159 | 11, 522, 109 |
| Quests that I have not done | 4,872 refused | 43 |
| A join that follows me | 273 | 227 |
| A plain box, as a control | 30 | 31 |

**The targets are missed.** Sixteen shapes take over 33 µs, where four may, and the worst takes 522, where 200 was the aim.
What is left is mostly cache misses. A following box spends 28% reading its strips, 15% passing on, 11% matching, 10% on anchors and seals, and 6% planning.

**One shape got worse at first.** With ten times the rows, "my chats" closed 3,485 watchers, where the old engine closed none. The likely cause is that a list with spares read far back through all channels.
So the first rows under up to 32 values are now read for each value and merged. Side by side, that closed none, against 1,418 without it. It takes about 270 µs there, and 299 at the plain scale. The table was made before this.

## Two faults that came to light

- **Views that waited to be resumed counted as running jobs.** Each held a permit, and jobs were counted by permits. So with 256 waiting after a failover, every view that needed a job was refused as one of too many large queries.
  A permit now counts once it has a job, and a view waits its turn behind its lane's 96 loads.
- **A quiet world bound nothing until its next change,** and then all of a crowd's feeds in one batch, which overran the prompt lane and sent them to be bound again in another. A feed is now bound in the turn that opens it.

## Wrong guesses

- That the vetoes could be left out of every *example* of a filter. Covers and joins are chosen by the same examples, and three tests of secrecy failed. Only the allowance leaves them out.
- That with no reading left, a list would cost a comparison. The first version took 170 µs for friends' top ten, nearly all in cache misses: it tested 50 values before it looked at the bound, and walked them all again to count its memory.

## A second reading

Merged ranges had been compared only with a fresh load, which merges too. `stories::merged` now compares loads, updates and resumes with a plain model, under nulls, ties, both directions and lists that change. No view was wrong.

- **Merging could make a cheap query too costly.** With `channel IN (1, 2) AND kind = 1`, it read the whole of a channel that has no such line, where the order of all lines gave the answer in six rows.
  It is now a trial, for twice the rows that are wanted and 64 more for each value, and the old way follows if that fails. The benchmark was not run again.
- **A flip in the rows that a total adds up could vanish.** If the feed moved before the audit, it added a wrong difference and then dropped the flipped copy. A move now checks it first.
- **A total could be sent again unchanged,** the first time that its rows changed before any load had added them up. It was right, but needless. Seed 67 of `stories::probes` found it.

**Left:** a long list under many busy values reads its limit for each value. A view that has waited for a job opens its feeds again in one step, and not in slices.
