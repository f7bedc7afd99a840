# The onset of loops

*This describes [work that was never released](unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

## The problem

Under [fair queueing](fair-queueing.md), `runaway` [misses its 15 ms](../runs/other-games-at-426de64a.md): the others' p99 is 134 ms while every gather loops, and 27.5 ms under loops of 10 ms. **It still misses.**
The last pass on record, 14.99 ms at 51e0c26, was with tabs in the world, which could stop a logged call. [The first scheduler](scheduler.md#measured) gave 7.8 and 29.7.

## Where the calls wait

We recorded every reply, and how each loop had been admitted, on 16 cores of a busy machine. **The others wait in the log, behind loops that were admitted as cheap before the first was timed.**
With 2,000 players there were 14 of those, and every reply of over 50 ms was to a call of the first 50 ms. With 3,000 there were 41: the p99 over 4 s was 123 ms, and 13.0 ms without the first second.
With 5,000, which overloaded that machine, there were 74 and 116.

We had expected about 36 at 5,000, supposing that the first loop is reported when it ends. But timings come back an entry at a time, and the first such entry held up to nine loops.
Each runs for 2.5 ms, in which nine more are logged. The scheduler's model timed each call singly, and so hid this. Given entries, it shows a miss of the size that real nodes do.

| Commit, ms | An entry each | Loops in the first 0.5 s | p99 over 10 s, ms | With the hold below: loops | p99 |
|---|---|---|---|---|---|
| 4 | call | 27 | 6.6 | 26 | 6.6 |
| 4 | 1 ms | 48 | 45 | 28 | 6.9 |
| 4 | 2 ms | 89 | 148 | 32 | 7.7 |
| 8 | call | 41 | 32 | 36 | 21 |
| 8 | 1 ms | 59 | 77 | 40 | 29 |
| 8 | 2 ms | 105 | 192 | 44 | 37 |

The roofline for any scheduler is one commit's gathers, 3.6 each millisecond. At a commit of 8 ms that alone misses.

Loops of 10 ms are another matter. Nine run as evidence, and then one every 2 s. The model's p99 is 8.0, 16.0 and 26.3 ms if each really takes 10, 16 and 24 ms. Here they take 15 to 24.

## Options

Each was tried by itself in the model, with a commit of 4 ms and an entry each 2 ms. [This patch](onset-of-loops-trials.patch) has them, and the probes.

| Option | Every gather: p99, ms | Long loops of 24 ms | Verdict |
|---|---|---|---|
| None | 148 | 26.3 | |
| **Hold calls while the thread is silent** | 7.7 | 26.3 | Every scheduler test passes |
| Admit no costly call while the thread lags by more than its estimate | 148 | 22.9 | Fails the test of honest calls of several milliseconds |
| Suspect a reducer after 45 ms of loops, however few accounts made them | 148 | 22.4 | One stall of the machine gets an honest player refused |
| Let a shared pause last 10 s, and not 2 | 148 | 25.9 | Gains little, and a cured reducer stays shut for longer |
| The last two together | 148 | 19.6 | Still a miss |

The hold begins when a thread with only cheap work has reported nothing for 1 ms, and ends at its next report, or at 25 ms.
There is none while a costly call is in flight, or within 100 ms of an input that took 1 ms. That exempts games whose calls are often long.

These are three runs each, in turn, of `runaway --players 3000 --gb 0.05 --seconds 4`, without LTO, on the busy machine. None had a wrong answer, and the others missed no call.

| | Without the hold | With it |
|---|---|---|
| Loops admitted as cheap | 41, 56, 16 | 28, 13, 18 |
| Of those, in the first report | 2, 9, 1 | 1, 1, 1 |
| p99 while every gather loops, ms | 123, 135, 55 | 96, 21, 35 |
| p99 while nothing loops, ms | 15, 65, 38 | 44, 22, 47 |
| Holds in the whole run | | 813, 673, 529, with a median of 1 ms |

They do not prove the gain: each run with the hold happened to begin with a single loop, where it has least to save.
They do show a cost that the model does not. All but one of those holds were needless, probably for an executor that waited for a core, and the noise hides what they add to a calm world's p99.

## The choice

The hold is kept as [a patch](onset-of-loops.patch), and is not in the product. It is on every action's path, and has had no quiet run of `busy-world`, `thinkers` or `transfer`.

Not built: the executor could report an exhausted call from within its entry. That should give the model's rows for single calls, with no needless hold, and is the next thing to try.

## Wrong guesses

- **"The others wait behind their own gathers in the quarantine."** In the model at most 5 of 250,000 later calls wait for over 50 ms, or 14 with the hold. They can wait for a second, but cannot move a p99.
- **"The pacer lets more loops in after the first report."** It let in 2 to 5.
