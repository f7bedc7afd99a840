# Second reading of events in order, and of the gate's changes to tests

## Events, clients and the console

**What held.** A second reader followed the stamp through batches, derived feeds, resumes, backlogs, lanes and merged outboxes. Nothing reads past a row's last column, and events that are not resumed start at the swap, so none comes both live and in a backlog.
On a real node, a client written by hand watched one stream under a rule with four overlapping queries, read slowly, and resumed after 800 events while more came.

| Node | Minor | Of 2,500 events |
|---|---|---|
| This one | 3 | 2,500, in order, with no stamp and none of another player's |
| This one | 2 | 4,000, as before |
| f116f0ee | 3 | 4,000. So a new client still hears repeats until its node is upgraded |

Lanes were tried only in the simulator, and upgrades only by the existing tests. The console, Craft and the clients' checks of types were read and soaked.
No test, benchmark or fault test calls a newly published reducer through `Client::call`.

**What broke.**

- An outbox always had room for one query's changes, of any size. The new bound spared a watcher's *first* feed of events, so a small feed before one of over 16 MiB closed the client. It now spares the largest.
- `bad_input` tested the node's refusal of an unknown reducer, which the client now makes itself. It sends a packed call too.
- [Commands hid their doubt](../bugs/clients/B6002-commands-hide-their-doubt.md).

The checks that changed are as strict: the simulator's is stricter at minor 3 and unchanged below it, and the tests of clients without a minor version went with what they tested.

## The gate

| Change | Verdict |
|---|---|
| 21 moved tests | Each successor has its original's faults and outcome, with the simulator's checkers too. Gone are some assertions on the words of a log, which siblings keep, except that a sleeping world says why it waits |
| 73 tests on one node | None of those read has replication for its subject. The names of all were checked, and about a third were read whole |
| Scene commands repeat `unavailable` | A command that cannot succeed still fails its test, only later. But a publish that had begun could end as `unavailable`, and be run again. It now ends as `unknown` |
| A peer time-out of 1 s | **It weakened some tests,** below, which have the shipped time-outs again |

- Three tests use `assert_no_service`, which watches for 2 s. That was twelve time-outs and had become two, too few for a wrong election to be sure to show.
- The test of a link on which a piece takes seconds guards waits that are multiples of the time-out.
- One test is about noticing a stalled disk, and one about noticing a pause of 2 s.
- Tests in `lives`, `identities`, `seats` and `security` run `recover`, and were not listed.

None of this round's new tests needs the shipped time-outs.
