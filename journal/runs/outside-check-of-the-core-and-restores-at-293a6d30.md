# An outside check of the core and restores at 293a6d30

The release binary ran as separate processes, after the round's last fixes. No checker was changed. Ten recorded runs under faults broke no promise.
Restores showed one needless refusal, and twice brought back a world that should have stayed away.

## The recorded runs

The base seed was 587392. Upgrades began on 495c5681.

| Scene | What held |
|---|---|
| `three`: kills, pauses and cuts | 83,419 calls had one outcome each, and the views agreed with a model |
| `wild`: overlapping faults on four nodes | So did 68,378 |
| `rolling-three` | So did 58,197. None of 13,792 calls on sockets was refused during the upgrade |
| `misfits`: keyed calls across modules and tokens | Each of 4,226 keys ran at most once, with one outcome |
| `post-three`, `expiry`, `loss`: messages, HTTP calls, forks and matches | 21,334, 4,196 and 14,978 checks that a message has one outcome |
| `sleepers-three`, `sleepers-rolling` | Timers, 394 messages and 209 webhooks in worlds that sleep |
| `moult-rolling` | 3,953 keys and 572 messages |

The checkers of the last six scenes also caught all 77 records that were spoilt on purpose.

## Restores

The model of an operator's commands ran on 44 fresh seeds. All 36 passed in which no cluster is lost during its restore. Of the other eight, two passed, four met B5601, and two met the lead below.

Nine cases tried the check of a peer's other lives (B5404). It allowed the seven sound joint restores: a chain of lives, an unused branch, an earlier time, a reused name, a fork, and two with play after an accepted loss.
It refused an earlier life that would lose a message. It also asks for `--accept-loss` again if the two worlds have not traded since that loss was accepted.

**B5601. A cut restore can stop later restores to a time.** A new cluster is lost just as its restore creates a world. A third cluster restores that world, later deletes it, and is lost too.
`restore --all --at` then fails for the life that never got a module, and so for every world that takes messages. Nothing shows `check_unopened` that the second cluster was lost.
It showed in three runs of three, and not when the first restore finished. Drills pass with `--except` or `--assume-idle`. 495c5681 and dae2a5ad each restored in one such run.

**A lead, B5602. A world that was left out comes back.** After many lost clusters, `restore --all --at` left a world out. That cluster was lost, and `restore --all` brought the world back, with exit 0.
It showed once each with `561409 cut` and `561309 one cut`. There was no time to repeat it, find its cause or rule out the archive's lag. It may be a relative of B4206.

## Not run

- Stopped for time, with no verdict: `disks-and-clocks`, `post-eight`, `watchers-sleep`, `moult-three`.
- Never started: `sleepers-eight`, `eight`, `sleepers-wild`, `rolling-eight`, `grow`, `mixed`, `sleepers-clocks`, `flicker`, `behind`, `first-moments`, `spoilt`, `moult-five`, `moult-large`, `moult-clocks`, `costly`, `batching`, `threads`, `snapshots`, `restless`, `cramped`.
- The restore model's `rewind`, `clocks` and `six`.
