# Templates: a move of a watcher plans nothing

It follows [probes](probes.md), and changes how they are moved and what they are made of.

## The problem

With probes, 16 of the 26 shapes of the `queries` benchmark still took over 33 µs an action, and the worst 414. No subquery was read again, but every *move* of a watcher did all of this:

1. It walked that watcher's own query, which was cold, and filled in every stage, changed or not.
2. It planned each strip against every index.
3. It built, sorted and hashed all of its anchors, and its list of values was copied or hashed about eight times. A listed number took 96 bytes and an anchor 88, so fog's 60 cells were 11 kB.
4. It threw away what the batch had matched for it, and replayed the batch from a private history.

We profiled the benchmark's shapes in one process, with the product's `Feeds` and the benchmark's own rows and actions. Shares of the time, before:

| Shape | Where it went |
|---|---|
| A following box | Reading strips 16%, planning them 8, moving anchors 13, replaying 6, matching 22 |
| Fog | Testing rows against their lists 19%, anchors 22, values 16 (seals 9), replaying 6 |
| Three nested subqueries | Moving the middle probe 47% (anchors 16, seals 8), values 17 |
| Friends' top ten | Testing rows against their lists 45%, charging 11 |
| A guild | Every member's walk through its query 26%, the replay 21 |
| Ranks under a job | 80% in finding and announcing each feed's totals |

So **planning was under a tenth.** The rest was memory: nearly every step was a cache miss, and most of them waited for the one before.

## The design

| Part | What it is |
|---|---|
| A template (`derived/template.rs`) | A query without its innermost subqueries, which are a watcher's *keys*. Equal ones are one in memory, so they stay in the cache. A move fills in only the stages whose inputs have changed |
| Routes (`plan/routes.rs`) | The index for each *form* of strip, which the planner is asked for once. A route is only advice: ranges are made for whichever index it names, and are read only if all their rows are visible. So it needs no seal, and adds nothing to the argument for secrecy |
| Lists of numbers (`plan/numbers.rs`) | A set that lists numbers, or all but some, is one sorted array of 16 bytes each. A probe's values, the next filter and its anchors share that array |
| Exact anchors | A single number is its own key, and ranges are cut to whole ranks. If that says all that a filter asks, a row that finds it is not tested |
| Groups (`derived/regrouping.rs`) | Feeds with one template, one plain feed and the same probes move together. If all its holders move, a plain feed moves where it stands with its largest group |
| Matching around a move | Rows as they were are matched before any feed moves, and rows as they are afterwards. So a feed that moves where it stands needs no replay, and reads only the unchanged rows of its strips |
| Briefs (`brief.rs`) | The twelve bytes of a feed that each update asks for, in one array |

Rows behind a secondary index are now looked up side by side, for all reads. Bindings and running totals are in arrays by feed, and a list compares its places as three words.
This deletes `kin`, the comparison of templates by walking two queries, and the replay of feeds that move where they stand.

**Flipped bits.** A template has a seal, which is checked with each feed that has it and when a feed lets go of it. A brief is compared with its feed by the audit, and whenever it is dropped.
Exactness is under the anchors' seal, and rests on the twin index, as finding a feed always did. So each is caught within the same audit as before.

## What each step gained

Microseconds an action in one process, at 5,000 watchers. Old and new ran side by side on a machine at a load of 40 to 50, once each, so only ratios mean anything. The bytes sent were the same in every run.

| Shape | Probes | The design, but for briefs and list places | Probes again | With those places, routes in use, and one range for a new list |
|---|---|---|---|---|
| A following box | 34 | 25 | 38 | 23 |
| Three nested subqueries | 20 | 6.4 | 20 | 6.2 |
| A guild | 34 | 11 | 29 | 11 |
| Fog | 41 | 13 | 40 | 13 |
| Ranks under a job | 184 | 61 | 112 | 46 |
| My rivals | 35 | 33 | 37 | 21 |
| Friends' top ten | 43 | 29 | 40 | 12 |
| Friends online | 26 | 24 | 24 | 13 |
| My chats | 119 | 73 | 104 | 60 |
| A chat without those I block | 36 | 49 | 23 | 13 |

**A real node took three times as long as that.** Between two batches its sockets push everything out of the cache. Writing over 48 MB between batches gave the node's figures, and so the last step was measured that way:

| Shape | Probes | Before briefs | With briefs, and fetching the R-tree's children together |
|---|---|---|---|
| A following box; in a crowd | 87; 182 | 74; 177 | 56; 101 |
| A guild | 73 | 35 | 27 |
| Fog | 84 | 42 | 31 |
| Friends online | 88 | 59 | 43 |
| My chats | 231 | 145 | 130 |

The parts of the first step were built together, and were not timed one by one.

## On real nodes

**The targets are not shown, and on this machine they are missed.** No quiet machine was free. These are single runs of `./x bench queries`, without LTO, at a load of 110 to 150 on 32 cores.

| Shape, µs an action | Probes | Templates, side by side with that | Templates at ten times the rows |
|---|---|---|---|
| A plain box, as a control | 21 | 14 | 12 |
| A following box | 144 | 106 | 100 |
| Avatars in it | 300 | 148 | 180 |
| Three nested subqueries | 65 | 36 | 28 |
| My rivals | 164 | 117 | 79 |
| Ranks under a job | | | 134 |
| My chats | | | 198 |

So a real node gains 1.4 to 2 times on these four, which is less than one process did. At ten times the rows, 14 of the 17 costliest shapes took over 33 µs, where four may. The worst took 198 there, and 206 at the plain scale, where 200 was the aim.
In one process with a warm cache, four were over 33. No answer was wrong in the runs that reached their report, and no call was refused.

In that run 117 watchers of two shapes were closed, while four more benchmarks had starved its generator. Two other runs of each closed none. The benchmark does not keep the reason, so that is unexplained.
The subquery that counts is no longer refused at either scale, and neither are the radius, `LEFT JOIN` and `NOT EXISTS`.

**What stands in the way** is memory's latency, with no one place to blame. A following box's profile on a node is led by the twin R-trees, at an eighth, and is otherwise flat. A move still makes a few dozen small allocations, for a new selection and its anchors.
A list that moves is closed and read again, which is half of what my rivals cost. The next things to try are writing a move's keys into the selection that it has, and taking all of a batch's moves through each step together, so that their misses overlap.

## Options

| Option | Verdict |
|---|---|
| A probe for each value, as in the survey's sketch | It needs a second way to keep hidden rows out of costs. Shared arrays give the same thing, a move that touches only the keys that differ, with the selections that gates and the planner already understand |
| Deltas all the way down, with no set ever copied | Not needed. Sixty numbers are copied in less time than one cache miss takes |
| Routes kept in each template | A template is shared with whoever asks for a like query, who could then choose its route. A form has all that the choice goes by |
| **Joins as chains of probes,** for those that follow a subquery | Built, and taken out. Avatars in a following box went from 87 µs to 62, with every test passing. But a chain keeps the partners' values, so a join to a zone of 5,000 would copy them on each arrival, where a join does one lookup and is shared. A join that moves now reads one whole box and the other's strips, and takes 59 |
| A derived feed that follows another derived feed, for guilds | Blame and passing on would have to be transitive. Groups do the same with one level |

## Wrong guesses

- That planning was the cost. Routes were not even in use at first, since a merit was compared with one that counted an empty order as served. Only a profile showed it, and a test now counts the routes.
- That two megabytes of writing between batches stood for a real node. It stands for a quiet one with a large cache of its own.

## At ten times the rows

Two shapes still grew with the table. Each pair below is one run, side by side, on a loaded machine.

| Shape | Why | The rule now | µs before, after |
|---|---|---|---|
| Ranks under a job | A score that is halved passed 12,500 rows, and its own rank counted them all | It is counted on from the nearest other rank on its ladder, whose count is known | 313, 51 |
| Avatars in a following box | The whole box was read at each step, and an index on `(x, y)` has 1,500 entries across it | A box's entries are tested as plain numbers, and its rows looked up side by side | 207, 170 |
| The same | | If few of the join's own rows have changed, only the values that can differ are looked up | 165, 97; and in a quieter minute 89, 77 |

The last gains nothing in a sparse world, where it took 49 µs against 48, and does not apply under rules. A join still changes over to a new feed at each move, and is the costliest shape for what it sends.

## A second reading

No wrong view was found. A plain feed moves where it stands only if all its holders move, and that count is sound because a feed that is given up on keeps its hold until the batch ends.
A new test in `probes.rs` has groups lose members for want of memory, pass through upgrades and resume, and compares each view with a fresh load. It ran under 40 seeds, and the generated tests, which have a plain model, under 1,000 new ones.
Those generate no `EXISTS` and no count in a subquery, so only fresh loads and a few stories vouch for these.

**The 117 closed watchers were very likely a starved node's, and not their views' cost.** Pausing the generator for up to 24 s, or the whole node for 3 s at a time, closed none.
Giving only the node's gateway threads the lowest priority, on a loaded machine, closed 47 in `quests-left`. Meanwhile the node counted 241 refusals as `overloaded`, and none as `throttled`, which is the code for a view's cost.
That fits the [documented rule](../../docs/reference/limits.md) by which a gateway that is half a second behind closes a quarter of its output. The first run's reasons are lost, so the benchmark now prints them.
