# One scheduler, by measured time

## The problem

[Tabs](throttling.md) kept debts in the world's state, in metered work, for callers and for crowds of them. Three attacks on a
running cluster went round them:

- 100 guests of one address made the reducer that lets players in use up its budget. All newcomers shared a tab, so half of the
  honest ones were refused.
- One guest multiplied subnormal floats, where 1 ms of metered work takes 60 ms. The honest p99 was 18 s, with no throttle.
- One guest sent failing calls of 300 kB. Bytes were on no tab, and another world's p99 went from 10 to 54 ms.

Real time cannot be in replicated state, since no two copies agree on it. But the order of inputs is chosen before they are
logged, so the primary can use it there. [LIMITS.md](../../docs/reference/limits.md#taking-turns) has the rules that came of this.

## Options

Only the last was built. The others failed on paper, mostly against `runaway`.

| Option | Why not |
|---|---|
| Plain fair queueing by identity | When `gather` loops, 5,000 players each ask for a modest 0.7 ms a second, and together for 3.6 threads. And with the thread always full of 10 ms calls, everyone waits for one |
| A token bucket for each identity | The same crowd passes it, and identities multiply it |
| A shared bucket for costly calls, charged afterwards | One 60 ms call leaves a debt that the next honest caller waits out |
| One queue for all reducers | A looping reducer's callers have used least, so they starve a busy player's cheap calls |
| **A queue for each reducer, where a call is paid for before it runs** | A debtor saves up at the back while others pass. The cost grows with the square of the time, so long calls are rare |

Refusals go through the log. A message back to the gateway would be cheaper, but a repeat of the call might still run, and the
session's next call would wait for one that never came.

## Wrong guesses

- **"A reducer usually costs the least of its last four callers."** A test against a model of the log showed that one attacker who
  called first set the price for everyone: 2,489 honest calls were refused. It now takes a row of accounts, and a longer one for a
  higher price. We later let three accounts prove any price for a reducer that had never been cheap, to stop long loops sooner.
  Six attackers then had 41 honest calls refused, and that was taken out again.
- **"A call has waited too long a second after it came."** In the simulator 40 of 200 seeds refused calls for that, and only 12 had
  one that lacked credit. They had been waiting for the log. Only time in a queue counts now.
- **That alone was wrong too.** A flood of 1 ms calls goes one at a time and never queues, so its backlog grew until a new guest of
  the same address could not sign in within 5 s. Calls behind a costly one are now judged by their whole wait.
- **"Three costly calls are soon enough to slow a reducer."** When `gather` began to loop, the others' p99 was 52 ms over 10 s. We
  reckoned that some 50 loops had been logged by then. One costly call now suffices, and it was 7.8 ms over 15 s.
- **"Debts need only halve."** In the same run 152 gathers were refused after the cure, probably by those whose calls had looped and
  who all had to pay through one queue. With debts that also shrink by a fiftieth of the time, none was.
- **"The first in line need never give way to its caller's next call."** When a reducer loops for 1 ms, the first saves up for 14 ms,
  and its caller's cheap call waited as long. With players who call in rotation, the model's honest p99 was 11.8 ms against a limit of 11.
  We first made the test's callers random, which only hid it. Now the first gives way too unless it can be paid for within 5 ms, and
  the p99 is 5.0 ms. The test has both kinds of caller.
- **"A refused HTTP call need log only who awaits the answer."** The retry of a call that had run was then told `throttled`, and not its
  first outcome, which broke promise 8. The simulator's model had the same mistake. The refusal now carries the key and a hash of the call.
- **"A call that its client has given up takes no room."** It is still on its way to the log, so a client could acknowledge each call at once
  and have any number of bytes in flight. It now becomes a withdrawal, and counts until the world answers.
- **"Time in a queue is time spent competing."** On a loaded machine a newcomer's cheap call was throttled beside a flood. After a costly
  call a reducer has one in the log at a time, so the newcomer stood first in the queue while the log stalled, and that counted. This was the
  third correction to one rule, so the rule changed: each queue adds up the *work* that it does, and a call is late only once it has waited
  for a second and for half a second of work. A stall does no work. In the model, a log that takes 3 s had refused 10 of 20 newcomers' calls,
  and one that takes 0.3 s had refused 46 of a burst of 50. Both are now 0, and the special cases for untried reducers and for calls behind a
  costly one are gone. "Never throttle a light user" was the other option. It would still refuse a busy, honest client for a stall.

## Measured

These are from before the last three corrections above. One run each, on three nodes and an idle 32-core EPYC virtual machine, with 5,000 players and 0.1 GB. A loop takes over twice its
budget there. That processor is not slow at subnormal floats, so that attack at its full 60 times is tested only against the model.

| | Others' p99, ms | Neighbour's p99, ms | Honest calls refused |
|---|---|---|---|
| `hostile`: calm | 6.4 | 6.0 | 0 |
| Huge names | 8.6 | 8.7 | 0 |
| Floats | 8.3 | 6.7 | 0 |
| Large failing calls | 7.4 | 6.9 | 0 |
| `runaway`: one loop a second | 5.9 | | 0 |
| Every gather loops | 7.8 | | 0 |
| 300 guests loop for 10 ms | **29.7** | | 0 |

The last misses its target of 15 ms. 16 long loops ran in 15 s, of about 23 ms each, where tabs let 10 run on another machine. Nine of
the 16 are the evidence that the reducer is costly for everyone. That is the price of letting no few accounts shut a reducer.
We have no figure for `d455708` on this machine: twice its run had not ended when we stopped it, after 150 and 160 s.

`transfer` gave 424,000 a second with a p99 of 10.2 ms, against 431,000 and 11.5 ms for `d455708` on the same machine. `overload`,
before the three corrections that precede those, had a goodput of 0.98, recovered in 1 s, and took 1.24 times the memory.

## What it gave up

It is about 850 lines, where tabs and bars were about 500. Tabs could stop calls that were already in the log, and this cannot. A window for each account bounds them, but cheap calls
can earn a window that loops then spend. A rule in the world that skips a session's calls after one uses up its budget would close that.

Timers are still held back inside the world, by a pause for each reducer, because a tick does not say which timers it will fire.
They have since been given [a share of the thread](timers-share.md).
