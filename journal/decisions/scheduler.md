# One scheduler, by measured time

This scheduler has been replaced by [fair queueing](fair-queueing.md).

## The problem

[Tabs](throttling.md) kept debts in the world's state, in metered work, for callers and for crowds of them. Three attacks on a
running cluster went round them:

- 100 guests of one address made the reducer that lets players in use up its budget. All newcomers shared a tab, so half of the
  honest ones were refused.
- One guest multiplied subnormal floats, where 1 ms of metered work takes 60 ms. The honest p99 was 18 s, with no throttle.
- One guest sent failing calls of 300 kB. Bytes were on no tab, and another world's p99 went from 10 to 54 ms.

Real time cannot be in replicated state, since no two copies agree on it. But the order of inputs is chosen before they are
logged, so the primary can use it there. The last section has the rules that came of this.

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

## The rules in full

This is the manual's text at efa92482. The manual now gives only what a user acts on.

One call is stopped by its budget: 1 ms of [metered work](../../docs/reference/metering.md), or what its reducer declares. Only
that can make a call fail. Real time decides the order of calls, before they are logged.

The primary times every call, and charges its *cost* to the caller's *account*. Each reducer has a queue that
earns one second of credit each second. The account that has lately used least goes first, as soon as the
queue can pay the *price* of its call: what that reducer usually costs, plus the call's bytes, plus whatever the
account's earlier calls to it cost beyond their prices. So cheap calls do not wait, a burst is queued, and one
caller's debt delays no one who has used less. A call is `throttled` if the calls ahead of it come to over a second, or
once it has waited a second, of which half went on other calls or on timers. Waiting for the log, or for a stalled machine, throttles no one.

| What | Costs |
|---|---|
| A call that takes the time *t* | *t* + *t*² / 0.4 ms. The second part stands for the waiting that it causes to others. So 1 ms costs 3.5 ms, and 10 ms costs 260 ms |
| One that uses up its budget | Four times that, but at most 4 s the first time. An account that has done so within 100 s pays twice as much again for each other reducer in which anyone has within 2 s, up to 2 s in all. It pays the same on top of such a reducer's usual cost |
| A `disconnect` that uses up its budget | The same as a call. It always runs, so this is added to the next `connect` of that player, and of a guest's address |
| Arguments | 0.2 µs for each byte beyond the first 200 or so, which comes to 5 MB a second |
| The owner's calls | Nothing, unless they use up their budget |
| An issued token's calls | Just *t*, unless they use up their budget |

- **Time** is what the thread spent running, and at most 100 times the call's metered work.
- **An account** belongs to an identity, however many sessions it has. Identities are free, so the guests of one address
  share an account for HTTP calls, for `connect`, and until they have played for 30 s without being throttled. The primary remembers that for 100 s
  after their last call, so they have their own account when they reconnect, to whichever node, and for `connect` too. Addresses in
  [`--trusted-networks`](../../docs/operate/security.md) speak for many, and have no account.
- **The usual cost** of a reducer is the least that several accounts in a row have cost: three can show 1 ms, and it takes
  nine to show the most, 2 s. One cheap call brings it down.
- **Recovery needs nothing.** Use and debts halve every 10 s, and a debt also shrinks by 20 ms each second. A publish forgives
  every debt, and so does a change of primary.
- **A logged call cannot be stopped,** so an account may have only one in the log at first, and again after any that costs 2 ms. Each
  cheap call earns it one more, up to 128 ms of budgets, or 1 s for an issued token and 8 s for the owner. A reducer whose last call cost 2 ms also has one in the log at a time.
- **A session's calls keep their order,** so one that waits holds up the rest. If its queue is refusing others, it is
  refused when its caller calls another reducer, unless it can be paid for within 5 ms, with all that are ahead of it.
- **A refusal is logged** in the call's place, in a few bytes. The session's gateway then refuses calls to that reducer by itself
  until `retry_after_ms` has passed.

**Timers** are never refused. They are fired by *ticks*, inputs that the primary logs, each of which fires at most 256 timers, or 1 ms of
metered work. A timer counts as at least a nanosecond for each byte that it changes, in its own row too. Ticks are timed as calls are, and may fill the thread up to 80% with the time that calls leave. However many calls there are, ordinary
timers may have half of the thread. [Background](../../docs/guide/modules.md#timers) timers have ticks of their own, which get what the ordinary ones leave too, and
at least a tenth. While the thread is 5 ms behind, or most voters are swamped, each kind gets only its least. Within each kind, timers fire in the order in which they are due. A timer that uses up its budget
pauses its reducer's timers for 50 times its metered work, and those of other reducers pass them. So does one that is *breeding*:
it fires over 1 s late and leaves more timers than it found, or sets one in its own table for no later than it was due itself, or closes a circle of timers in several tables that gets no further. The least pause is 5 ms, and nothing is deleted.
