# The promise check with the express path

No client was given a wrong answer, and no acknowledged call was lost or doubled. **All ran at 94d7313f4, so the second readers' later fixes are not covered.**

- ORD-15's quarter of a second was missed across a handover, and that is fixed: see [the figures](#the-figures).
- LIVE-4 and LIVE-20 promise less than before while the network is full.
- Four runs of the fault test missed liveness on a starved machine.
- `launch-night` panicked at the first match that met a fault, since making a match now pauses, and the benchmark's runtime had no timers. That is fixed.

The checker wrote none of the code. The machine's 32 cores were shared, at loads of 90 to 290. *Reserved* runs shared eight cores of their own, six at a time.

## The duplicated action of the collapsed night

[That night](where-the-time-goes.md#what-was-checked-and-what-was-not) had one duplicated action, and 4,600 differences in one generator. **It was not reproduced, and its record cannot settle it.** No path was found by which a refused call runs.

- A gateway refuses only before it proposes, and a client believes that only of a call's one attempt. After any change of link, the call is in doubt, and is withdrawn through the log.
- `lost_refusal` needs the world to say that the number is settled and has no receipt. A call that ran keeps its receipt until the client acknowledges it, and is then refused as malformed, which the model does not excuse.
- Moving closes every other socket before the hello, so attachments only rise.

An unknown outcome fits. The benchmark counts as duplicated whatever ran and was not reported committed, and one uncounted `enter` shifts every later player's id. Its players set no deadline and close only when settled,
so that takes ten minutes away, or an error that ends the client. The longest wait of 491 s was of the calm phase alone, and leaves out calls made while entering. The 26 lost stay unexplained, though each failed crossing counted as one.

Small nights were overloaded by holding all six nodes to one core once the players were in.

| Node and client | Seed | Players | Refused as overloaded | Lost refusals | Unknown | Differences, lost, duplicated | Matches that could not be read |
|---|---|---|---|---|---|---|---|
| Main, before these changes | 9102 | 801 | 5,424 | 58 | 0 | 0 | 0 |
| The same | 9103 | 1,499 | 182,825 | 718 | 0 | 0 | 10 |
| 94d7313f4 | 9104 | 1,201 | 63,864 | 63 | 0 | 0 | 3 |

The last two exit with 1, since a check that could not be made counts as wrong. Holding the nodes from the start only kept the players out.

To see what unknown outcomes look like, eight players of `small-world` heard nothing from the older nodes for 622 s. Their calls in flight were reported as unknown, and the benchmark counted 402 wrong answers.
The ten that it showed were all such calls. So ten minutes away is enough to give hundreds, with no fault in the nodes.

## The fault test

It ran at 800 calls a second, but for the last row. Its deck now has a capped network.

| Kind | Seed | Build, cores | Calls | Episodes | Longest wait | Verdict |
|---|---|---|---|---|---|---|
| Plain | 91001 | Debug, shared | 129,923 | 5 | 30 s | **Liveness** |
| | | Release, reserved | 101,327 | 13 | 7.9 s | Held |
| `--operator` | 91002 | Debug, shared | 62,166 | 1 | 73 s | **Liveness** |
| | | Debug, reserved | 102,126 | 12 | 13.4 s | Held |
| `--matches` | 91005 | Debug, shared | 153,699 | 5 | 23 s | **Liveness** |
| | | Release, reserved | 103,003 | 12 | 12.1 s | Held |
| `--only squeeze` | 91007 | Debug, shared | 82,593 | 1 | 37 s | **Liveness** |
| | | Debug, reserved | 80,371 | 9 | 8.4 s | Held |
| `--fleet` | 91003 | Debug, reserved | 104,457 | 6 | 14.3 s | Held |
| `--machines` | 91006 | Debug, reserved | 101,470 | 9 | 8.6 s | Held |
| `--lives` | 91004 | Debug, shared | 5,091 | 3 | 19.6 s | Held |
| | 91014 | Release, shared | 5,866 | 5 | 7.6 s | Held |
| `--operator --matches`, always batching, 4,000 a second | 91008 | Release, shared | 335,802 | 9 | 16.0 s | Held |

**The four misses came within the same minute and a half, at a load of 280.** Their clusters had taken 80 to 130 s to reach the first fault, against about 20. In 91007, a request for a status took up to 0.8 s,
and calls were answered throughout while the wait for every copy ran out. Two of them then closed their clients with calls in flight, which the check of the protocol counts. Every check of safety held.
Starvation is the likely cause, and each seed was played once more with cores of its own to test that. The older build was not starved alike, so it is not shown that it would have missed too.

## The recorders, and the last release

| Scene | Seed | Calls | Verdict |
|---|---|---|---|
| `storm.py`, `sleep archive`, always batching | 91101 | 11,488 | Held |
| `post.py` | 91105 | 386 checked for running once | Held |
| `rolling.py`, `archive`, from f116f0ee | 91123 | 25,023 | Held |
| `sleepers.py`, `rolling`, from f116f0ee | 91102 | 506, and 31 matches | Held |
| `old_programs.py`: f116f0ee's TypeScript client, through the upgrade | | 1,143 | No failed call or missed event. 25 of 33 commands work, as before |
| `small-world`'s new Rust clients, through an upgrade with a cap and a pause at each mix | | 100,443 | No wrong answer |

The storm and `rolling.py` first failed LIVE-14, because the recorder asked for minor version 3 and could not read `Speaks`. They were played again once it could.
An unreleased Rust client from before `Speaks`, which also asks for 3, fails in the same way against these nodes.

**The checks can fail.** `sleepers.py` caught all 20 spoilt copies of its record, and `post.py` all 9. All 33 spoilt copies of the rolling upgrade's record were caught.

## The figures

`core-4/punctual.py` is new. It ran once, on a debug build with reserved cores, always batching.

| Promise | Found |
|---|---|
| TIME-16, delays of 100, 300 and 1,500 ms, which allow 6, 19 and 40 ms | 50 of each were late by 7, 20 and 41 ms at the median, and by 60, 28 and 50 at most, on cores that were busy. Each fired once, and none early |
| LIVE-4, a frozen primary | Calls waited 215 to 282 ms in four tries, and 215 to 312 just after a capped network. The code allows a time-out of 1.5 s, which this did not reach |
| ORD-15, `misstep_while_checks_wait_for_company`, seeds 91000 to 91599 | **Nine were late.** In 91078 the primary changed 160 ms after the misstep, and the new one began the round's wait again. That allows about 0.6 s in all. A new primary's first round now waits for nothing, and none of the 600 is late |

Only the simulator has run that fix: those seeds, and 190 storms. No scenario forces the handover.
Seed 91570 of the same scenario fails with and without it, since the simulator does not excuse the documented refusal of a sample that is too large. That [has since been mended](../decisions/queries-at-a-rate.md#players-compute-and-take-turns).

## The list

VIEW-23, VIEW-24, TIME-16 and LIVE-27 are new. LIVE-4 now allows two seconds if a dead machine's links were full, and LIVE-20 invites no one while the network is. VIEW-23 takes queries with `EVERY` out of VIEW-1.

## Not covered

- VIEW-24, LIVE-27, LIVE-19, LIVE-20 and ORD-19. `flipped_in_a_standby_replica` did not finish in the time allowed.
- f116f0ee's clients in Rust and C#, and new ones in TypeScript and C#. `moult.py`, wrong clocks, TLS, S3 and separate machines.
- The model, `./x planted` and fresh storms in the simulator.
