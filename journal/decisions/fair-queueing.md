# Fair queueing that uses all the time there is

## The problem

[The first scheduler](scheduler.md) charged a call *t* + *t*² / 0.4 ms, whether or not anyone was waiting. Sixty players who each asked for a path of 2.7 ms once a second had 62% of their calls refused, on a thread that was 12% busy.
A game in which one reducer's cost varied a thousandfold had 15 million calls throttled. Its debts also kept callers out for over 20 s (N97). Every rule in it had been chosen against an attack, and none against a game.

The roofline is simple: the thread has one second each second. A call cannot be interrupted, so on a full thread the best that a cheap call can hope for is to wait for one costly call.

## Options

| Option | Verdict |
|---|---|
| Charge the square only while others wait | In a busy world someone always waits, so the sixty players are still refused |
| First come, first served, with the gateways' limit | Nothing is refused early, but one flood puts every player 50 ms behind |
| Fair queueing alone | It has no answer to `runaway`. 300 guests who each loop for 23 ms once a second are entitled to the idle time, and every reply then waits for one of them |
| **Fair queueing, and a ration for calls that are wasted** | Chosen. A call that uses up its budget achieves nothing, so rationing those refuses no honest work |

Only the last was built. It has three parts.

- **The pacer** adds up the estimates of what it has let into the log, and lets a costly call in when under 1 ms would be ahead of it. Watching the thread would not do, since a call is logged a commit before it runs.
- **One queue,** by recent use plus the call's estimate. A light user's cheap call never enters it: it takes one look-up of its account, where it took several and two operations on a tree.
- **A quarantine for each reducer,** for callers who have looped there three times in a row, or for everyone once nine accounts have. It tries one call at a time, and pauses after each loop.

There is one rule of refusal where there were two: a call has waited for a second of other work. Refusing by the sum of the estimates ahead is gone, because a new primary knows only budgets, and would have refused most of 40,000 calls of 5 µs.

## In the model of the log and the thread

Each case has 5,000 cheap calls a second beside it, and a commit of 4 ms (`scheduler/tests/games.rs`).

| Game | Result |
|---|---|
| Calls of 0.76, 2.7, 5 and 20 ms, by 1, 60 or 5,000 players, up to 80% of the thread | None refused. The cheap calls' p99 is within the commit, one costly call and 2 ms |
| One call in 10 or 100 costs a thousand times the rest, 60% of the thread | None refused, p99 under 100 ms |
| Calls of 2 ms at 1.2 and 4 times the thread | Over 95% of the thread does their work, and the cheap calls' p99 is within 11 ms |

## On real nodes

Three nodes and the players on an idle 32-core EPYC virtual machine, with 0.1 GB, at 0c9c6ab6 and in turn with d9a939e4. Each cell has three runs, of 10 s a stretch, or 20 s for `timers` and `rush`.
No answer was wrong. The host stole under 0.5%, except 2.1% of the first `rush`. The old scheduler's first `runaway` had not ended after 150 s.

| | Before | After |
|---|---|---|
| `thinkers`: refused; the others' p99, ms | | 0; 7.9, 7.9, 7.9 |
| `timers`: reply p99, ms | | 15.4, **20.8**, 12.6 |
| Its tick's lateness at the p99, ms; its burst, s | | 8.3, 10.2, 8.5; 1.9, 2.1, 2.2 |
| `rush`: refused; recovery, s | | 0; 0.75 each time |
| `runaway`: the others' misses | 17, 5,058 | 0, 0, 0 |
| Their p99 while every gather loops, ms | 214, over 1% missed | **212, 127, 225** |
| And while 300 guests loop for 10 ms | 61, 76 | **38, 28, 38** |

**`runaway` misses its 15 ms, before and after.** In the model the cause is the onset. At 3,600 gathers a second, some 26 loops are in the log before the first has been timed, and about 2,400 other calls wait behind them.
Half a second later its p99 is under 11 ms. That gives a p99 of 40 ms over the model's 6 s, so it does not explain all of what real nodes show, which has not been profiled.
No scheduler can stop a call that is logged. The next thing to try is a rule in the world, which refuses a reducer's calls for a moment once several in a row have looped.

### The onset, again

A p99 for each 100 ms of one run on a busy machine put the harm in the first 200 ms. Reading the executor showed why real nodes log more loops than the model: it sent its timings only after a whole commit's entries,
which then hold some ten loops, and the scheduler went on admitting gathers as cheap for those 25 ms. It now reports any entry of over 1 ms before it begins the next. By calculation that leaves about 36 loops where there were 90 to 150. It has a test, and no quiet run.

The rule in the world was designed and not built. It would run a reducer that has just looped under a sixteenth of its budget, and refuse only the calls that need more, so that a few vandals could not shut it for honest callers.
It needs replicated state, and would not help the loops of 10 ms: one trial of 24 real ms every 2 s is by itself over 1% of the time.

## Wrong guesses

- **"A pause counts as work when it is imposed."** The looper has no place in the queue just then, since its call is in flight. Of 4,000 looping calls only 126 had been decided after 3 s. A pause now counts as it passes.
- **"Pauses add up."** After one honest call had cleared a reducer, many loops were in flight when it was suspected again, and each lengthened the pause. 129 of 495 newcomers were refused. The longer pause now stands.
- **"A window that was earned in one reducer is good for any."** Two calls of 40 ms to an untried reducer went in together, and a newcomer waited for both.
- **"Two loops in a row make a suspect."** By calculation, a game in which one path in twenty runs out of budget would meet that several times a minute. It takes three.
- **"No honest call takes ten times its budget."** Any does if the machine stalls in it. A second reader gave one call of 2 ms a stall of 80 ms, and its player's next nine were refused. It now takes two such calls, or one that also uses up its budget.

## What it gave up

A player can now fill an idle thread with calls that stay just within their budget, and everyone then waits for one of those. That follows from refusing nothing while there is time, and the module's own budgets bound it.
So can one who puts a cheap call between loops. Only a call that takes over ten times its budget in real time, which no studio granted, is not forgiven by a success.

An account's window is still counted in budgets. With a budget of 50 ms, one client has three calls in flight: in the model, 20 clients who each made 545 such calls a second waited 2.6 s at the p99, though none was refused.

Two tests of the old scheduler changed. An issued token's slow calls may have two in the log and not one, or the thread would idle for each commit. And a test that told the scheduler of a lag only after its call now does so before, since a call can be admitted as it is added.
