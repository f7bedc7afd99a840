# The model, planted bugs and fresh seeds at revision 8

The goal was 100,000 fresh seeds. **Only 8,250 were run, and 11 failed.** None lost or doubled a write. A seed costs 1.3 to 2 core-seconds, and the machine's load was mostly over 200.

| Commit | Seeds | Failed |
|---|---|---|
| 94ea0e5d, as released | 1,000 | 0 |
| 94ea0e5d, with debug assertions, as are the rest | 3,800 | 3 |
| 2f98b0dfc | 2,800 | 4 |
| d9791c7b4, nearly the last | 650 | 4 |

They are from 950,000,000 and 951,000,000, with gaps where a run was stopped. **The last row's rate is seven times that of the others,** and its seeds came too late to be diagnosed in full.

## The causes

| Seeds | Cause | Now |
|---|---|---|
| 950002076, 950003789 | [A client's only known node had died](../bugs/clients/only-known-node-dies.md) | Fixed |
| 950003713 | A newcomer went slowly round nodes that could tell it nothing | Open, on the same page |
| 950005825, 950006721 | The only witness of the founding lost its disk | Open, [B203](../bugs/replication/B203-empty-founders-found-again.md) |
| 950005262 | A drain beside a voter that had rebooted onto a full disk | Open, [B1114](../bugs/fleet/B1114-drain-waits-for-a-stalled-disk.md) |
| 950005471 | [A corrupt template was called too large](../bugs/matches/corrupt-template-is-called-too-large.md) | Open |
| 2 of `horde`, at 74d6b2d80 | [A frequent `EVERY` query starved a slow one](../bugs/queries/frequent-sample-starves-a-slow-one.md) | Fixed |
| 951003123 | Probably B203: the first founder lost its log, and no primary was seen before that | **Not proven** |
| 951002156 | Probably the check. A sampled result seems to have changed and changed back between two runs, so none was sent, and the check wants the rows of the position in between | **Not proven** |
| 951003018 | A client had a held hello at one node and a socket to another that refused. Both then lost power, and it reached no node in 24 s. The suspect is the rule that opens no second socket to a node that refuses | **Not proven** |
| 951001162 | A world was still fenced for a rewind 20 s after the storm | **Not diagnosed** |

By a later reading of 951003018, the client also has no time limit for an open socket on which its node has said that it refuses. It relies on that node to close it, or on a reset when it next writes. That was not tested as the cause.

## The model

At 94ea0e5d all 62 searches that should hold did, and all 56 that should break did. It took 34 core-minutes.

## Planted bugs

At 94ea0e5d, 155 of 157 were caught. The hunts for the other two were stopped, and each is now caught by its first seed.

| Bug | Why it escaped | Now |
|---|---|---|
| `keep-a-closure-quiet` | A status now waits for the directory first, and the scenario released its node before any was answered | It waits for the answers |
| `load-leaks-events` | It needs a slow load beside updates and events, which an estimated 500 storms did not have | The scenario `views_are_loaded_by_slow_jobs` |

The rarest of the rest took 217 seeds (`refuse-deletes-over-quota`), 116 and 103.

## Scenarios and histories

**Only 165 of the 261 directed scenarios were run under 40 seeds,** on the product's code of 94ea0e5d. Three of the 6,600 runs failed.

- `forced_during_a_move` failed twice by its set-up. The voter that stays was still the primary, and told the leaver of the move. The script now waits until it has stopped leading.
- `machine_dies_beside_many_sleepers` failed once, [by the product](../bugs/fleet/sleepers-keep-a-dead-seat.md).

`game_is_disputed_and_its_joiner_is_dead` used to fail when it drew the game `random`. A wrong step flips a call's last bit, which there lay in the model's copy of the program, so that fault had never done anything in that game. The interpreter now reads that byte, and 20 seeds of 20 passed.

20,000 fresh histories of `coins` passed at d9791c7b4.

## Wrong guesses

- The lowest priority was expected to leave enough. It gave the first seeds 15 core-minutes in 13 minutes, and then almost none.
- The seed of `horde` looked like a client that could not get in. The client had every update, and only a sample was stale.
