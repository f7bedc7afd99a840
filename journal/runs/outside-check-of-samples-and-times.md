# An outside check of samples and times

The fixes of B8101, B8503, B8505, B8508, B9303, B9921, K8-9, K8-12 and K8-13 were read, and tried on real nodes with assertions on. So, briefly, were those of prediction and jobs.
2f4e801e was the control. No sample or position went back, and no hidden row stayed in a result.

## Finds

| Id | What showed | Cause | At 2f4e801e |
|---|---|---|---|
| B9931 | Two of 100,000 offers under a rule were sold each second, and were in no result. A player's eight hourly reports then spent their allowance, so their query with `EVERY 100 MS` got 57 samples of 150. The node used 13 s of CPU, against 5 s if prices changed instead | The check for lost rows has none of the query's own conditions | Passes |
| B9932 | With 2,000 visible ships moving, an hourly sample came just when a ship that the player had never seen was deleted. Twelve random bits were read so, twice. [The design](../decisions/samples-and-hidden-rows.md#left) admits this, and the manual does not | Hidden rows begin a check, and visible changes make it give up | Passes |
| B9933 | A repeating job whose visits add to its stored row counted 2 of 9, if one call took every slice | After the first slice, the job's stale column counts as changed by the reducer | The same |
| B9934 | An ordinary reducer ran a repeating job to its end in several slices, and the job was deleted. `sweep` is documented only for the timer, but is not refused | The last slice deletes the row unless its timer has fired | The row stays |
| B9935 | With `{ sword: new Item(), axe: new Item(), bow: new Item() }` and ids from a counter, a prediction had 0 for the bow's 2. So with a method that counts, and a function that changes its argument | Effects are followed only through plain functions and named variables | Passes |
| B9936 | The same with `const SWORD = next(); const BOW = next()`, and the build is not refused | A declaration that is dropped is not checked for effects | The same |
| B9937 | One unit at x = 1e200 closed a watcher of the nearest units, and the query was then refused | An overflow of finite floats still fails a query | The same |
| B9938 | An administrator's formula of 1,601 terms is refused as over 2,048 before `IN` or `BETWEEN`. Each was tried once | It is counted twice | Passes |

## What held

- **Faults.** Three runs had three voters and a read copy, with 17 kills and 48 pauses. Clients moved at random, resumed, replaced their rows, and some read slowly. Two runs had lanes, one of them paced.
  There were 1,312 connections, 469 of them to the read copy, with 633 resumes, 1,873 replacements and 36,526 samples. No sample or view went back, and no position had two results.
- **Times.** In the last two runs no update was dated before a change that it showed, and each position had one time for all clients. The first run's check wrongly wanted the time of the last change even if the batch ended later, and was corrected.
- **Hidden rows.** Eleven rules, twenty ways to lose a row, and ten shapes of query with joins and subqueries: each hourly result had dropped the row when it was read four seconds later. Changes to hidden rows alone brought no early sample in a quiet table.
- **Slow readers.** Three clients shared ten series of 700 kB, one at full speed, one at 3 MB/s and one at 700 kB/s. All ended with the last state, and none was closed. The slowest got no sample of one query in the 30 s of load, as of two at 2f4e801e.
- **Rules on enums.** Under eight rules that test `:caller` or have a subquery, three players' live results equalled their one-off queries after the enum had grown.
- **NaN and infinities** sort, group, total, compare and are stored consistently. No long formula that was tried took over 0.11 s.
- **Prediction** agreed with the world for 34 other forms of object, key and pattern.

## A second reading of K8-7

It is no bug, as [B8503's page](../bugs/queries/B8503-refresh-takes-a-sample-back.md) says. Every hello is answered from the log, a repeated one too, so a node has applied all that the client has seen before it welcomes them.
A lane loads at the end of its round, and a sample that is older than a watcher's load is not sent. The runs above never had a welcome below an earlier sample.
This rests on a client leaving its old socket when it says hello on a new one. The TypeScript client does, and the others were not read.

## Leads

- A resumed result with no rule waits a whole new gap. A client that reconnects more often than that, and does not replace its rows, would never get a sample.
- A sample that gives way to a change of view that is then refused, or that finds no room, also waits a whole gap.
- `new R.K()` kept all of `R` in what clients predict with. A script with a `namespace` failed to build for clients, and the reason was not read.
- B9933 and B9934 were run only in TypeScript. Rust's `sweep` has the same last step.
- Not run: B8505's reserve with many guests at one address, the charge for wide sorts, and NaN writes in a cluster of mixed releases.
