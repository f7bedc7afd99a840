# A gate that refuses only broken work

## The problem

CI refused three of six batches, each over one or two tests on real nodes that failed by chance. There were 991 such tests. If each fails once in 2,000 runs, 40% of batches fail.
Of the 18 failures in [the last hunt](../runs/tests-that-failed-by-chance.md), 15 were a port, a time-out or a scene that an election had disturbed. The gate also took 1,188 s, against a promise of 720.

All figures here are from 32 shared cores, at a load of 40 to 120 unless another is given. So they go by processor time and by summed test times, and **the whole gate was not timed with these changes alone**.

## A network for each test

| Option | Verdict |
|---|---|
| `unshare` in `Stage`'s constructor | It moves only the calling thread, and tests open listeners before their stage. A user namespace cannot be entered by a process that has threads |
| Each test runs itself again, as `full_disks` does | Every test would need a first line, and a new one could forget it |
| **A wrapper that nextest starts each test through** | No test changes, and all that it starts is inside. Nextest calls wrappers experimental, and we pin its least version |

Root gets a network namespace. Anyone else gets a user namespace too, with their own id and no capabilities, so nothing behaves as it would for root. Without either, the test says so and shares the machine's network. All three were tried.
Only `packages`, `projects`, `tutorial` and one test of `commands` reach the registries. We expected Chromium, which takes a machine with only loopback to be offline, or SeaweedFS to mind. Neither did.
The first build of a module may install a compiler, so a set-up script builds one outside. That takes 1.2 s, unless the modules are given.

`Turn` is gone. It counted clusters within one process, and nextest gives each test a process.

## Time-outs

A node gives a peer up after 160 ms, and a disk after 120 ms. Shedding calls is derived from the first. So on a busy machine any test could meet an election.

| Option | Verdict |
|---|---|
| Raise the time-outs that ship | Failover would be slower for everyone |
| A flag in each test's constructor | There are over 500 calls, and nodes that join or restart would need it too |
| **A hidden variable, `REPRISE_PEER_TIMEOUT_MS=1000`, that the wrapper sets** | Every node inherits it, older binaries ignore it, and one filter in `.config/nextest.toml` lists the exceptions |

The exceptions keep what ships: the fault tests, the modules whose subject is failure or lag, and the tests that assert that there was no election or no shed call. A longer time-out would weaken those. A killed peer is noticed by its socket, so tests that kill are no slower.

969 tests ran once this way, eight at a time, at a load of 50 to 118. One failed by chance, and [the product was at fault](../bugs/replication/recover-left-while-the-directory-caught-up.md).
The last hunt lost 12 of 815 at loads of 150 to 750, so the two rates cannot be compared.

**What it costs.** Other waits are multiples of that time-out. A copy says that it has stopped after two of them, and `recover` watches for three seconds, which leaves a thin margin. So the modules that are about `recover` keep what ships too.
And about 850 tests no longer meet elections by accident. The simulator and the fault tests meet them on purpose.

## Scenes

`rig/scene.rs` has the one function that waits, and the two that are built on it. Requests already repeated 429, 503 and 504. Commands did not, beyond their own ten seconds. Now `Stage::order`, `Operator::gets`, `json_lines` and each stage's first publish run a command again after `unavailable` or `overloaded`.
They do not after `unknown`, since the work might be done twice. Commands that a test reads as text, through `output`, are not repeated, since many of those expect a refusal.

73 more tests start one node. A script listed those that name no second node and no fault, and each was then read. A test that ends by comparing its copies' hashes stays on three, since that check would be lost.

## Moving tests

[21 were moved](../runs/tests-moved-off-real-nodes.md), against an aim of about 470 besides those of restores. **The aim of 400 tests is not met.**
We had guessed that many real tests already had a twin among the simulator's scenarios, and could simply go. But a likeness of names proves little: under one break, `stalled_joiner` passed where its seeming twin failed. Each move needs a break that both tests catch.
Most of the rest are about sockets, memory, commands' words or files, which the simulator does not have.

A scenario is not cheaper. Fifteen took 78 s of processor time under their four seeds, which is about what a real test takes. Its gain is that it cannot fail by chance.

## `./x soak`

It compares each outermost item of the tests' files with the base, and then adds whatever uses a changed item. Choosing by file would have run 25 tests for a change to one. A change to the rig chooses nothing, since it would choose everything.
Nextest ends each round of a stress run before it begins the next, so for a few tests the command starts several. It adds a busy loop for each idle core.
To crowd a few cores and spare the rest of a shared machine, use `taskset -c 0-3 ./x soak --load 12`.

## Time

A cold run's steps, at a load of about 5 and without debug information:

| Step | Before | Now |
|---|---|---|
| The build, beside the tools' installation | 164 s, with 3,590 s of processor time | The same |
| Compiling `cargo-deny`, beside that | 300 s of processor time | 3 s, from conda-forge |
| A compiler for modules, its standard library and the SDK | 93 s, after the build | Beside the build. A small program does it, which takes 120 s of processor time more |
| 38 more modules | 145 s, one at a time | Four at a time, beside Clippy's 70 s |
| The tests of documentation, and Clippy | One after the other | Side by side |
| npm's checks, ShellCheck and Ruff | After the build | Beside it |

So the second stage should fall from 238 s to Clippy's 70 or a little more. Three fresh target folders each compiled the SDK first, which took 110 s at a load of 100. They now begin as copies of the first, and Cargo finds nothing in a copy to build again.

Each of the 115 conformance tests generated two sets of bindings, through Cargo and under the one lock of the modules' folder, and then ran `tsc` and `mcs`. They now share one build in each run. With it they sum to 753 s, under load.
Their earlier sum was not measured. Four of them took 48 to 63 s each in a run that also had to build their module.

A whole cold run from a fresh clone took 15 minutes, beside other work: 230 s to build, 102 s more to lint, and 591 s for 2,949 tests. **The aim of twelve minutes is not shown.** One test failed, as told under [Soaks](#soaks), and its wait of two minutes ended last.

The 969 tests sum to 8,030 s, which is 250 s on 32 cores. More of the long ones now start first.

**Not tried:** a build without incremental compilation or without line tables, and more tests at once than cores. CI's machine already has nextest, so nothing is saved by fetching it built.

## Soaks

| Tests | Runs | Failed |
|---|---|---|
| 77 that were changed here, 20 times each | 1,540 | 0 |
| 75 that run `recover` or lose machines, once, after its fix | 75 | 0 |
| The conformance tests, twice, with their shared build | 230 | 0 |
| 13 that had failed under load, most with no known cause, twice each, six at a time on four cores beside twelve busy loops | 26 | 0 |

`projects::projects_that_share_…` also went to one node, and ran only twice. **Ten clean runs of all the real tests are still owed.**

The cold run lost `time_alone::a_lone_voter_that_is_put_back_behind_its_read_copy_…`, whose scene was at fault. It waited until the reader answered a query with every note, and then put the only voter back.
But a copy that is not yet ready passes queries on. The reader's log shows that it was still fetching its first snapshot, so it had nothing to go on from. `wait_for_notes` now also waits until the node's own copy serves that position.

The old failures did not recur, so their causes are still unknown. By reading, `matches_are_made_and_sleep_through_the_faults` asserts a timing: a party looks once, after 1.5 s, whether its match is asleep, and the run fails if none ever was. A fault test's timing is not ours to change on a guess, so it stands.

## The gate's figures at revision 8

CI still refused about half of the batches, each over a different test. The last was [Mono's exit](../bugs/clients/mono-crashed-at-exit.md).
So the 998 tests on real nodes were run again and again, 12 to 24 at a time, on 20 cores that were shared with other work at a load of 130 to 260.

| Run | Tests that ended | Failed |
|---|---|---|
| All of them, at 94ea0e5d with the fix for Mono | 997 | 1 |
| 29 that are new since 34c6607e or start Mono, three times | 87 | 0 |
| The first third, with the fix for history | 329 | 0 |
| A whole gate with both fixes: 3,418 tests in 792 s | 998 | 0. Three other tests failed, each over a real fault |
| The three that share the mended waits, three times | 9 | 0 |
| Fault tests and those of failover, while the host took 17 to 31% of the time | 112 | 5 |

**Ten clean runs are still owed.** Even the first five rows, with one failure in 2,420, would have a third of batches fail. That rate is from a machine far busier than CI's, and rests on one failure, which is mended.

| Test | Cause | Now |
|---|---|---|
| The Unity package, in CI | Mono's exit, in 1.7% of runs under load. The test of matches had the same fault | The client is fixed: 0 of 5,000 |
| `poisoned_past::a_page_of_history_that_meets_an_abort_…` | The child that makes a page has the lowest priority, and got no answer out in 60 s. The console's test took 927 s in that run | Tests keep that child at its node's priority, but for the one that looks at it. The console's took 78 s |
| `restored_machines::a_process_that_comes_back_…`, in another run | It waited for words that the node had also logged at an earlier start, and then asked while the node was starting again | It reads only the new process's log |
| `snapshots::a_snapshot_that_no_majority_…`, found by reading the other waits on logs | Every node logs its words at the start, so it never waited | It reads only new lines |
| Three fault tests, four times in all | Liveness, and calls that were still open at the end. No answer was wrong. Three failures came with six fault tests and Clippy at once, and those tests then passed without the others. The fourth came at a load of 600, when a flush took 117 to 373 ms | **Not mended.** Starvation is likely, but no older build was run beside them |
| `matches::a_match_expires_although_a_hub_…` | At that load too. Probably each exchange outlasted the timer's 2 s, so the outbox was never empty | **Not mended** |

**Fresh seeds.** 26 property tests and the stories of prediction drew a new seed in each run of the gate. `./x test` and `./x check` now fix it, and `./x nightly` draws new ones.
None failed under a fresh seed, in nine runs of each property test and four of each story. The simulator's seeds were already fixed, but any change to the core reshuffles them, so the gate must be run on the very commit that is handed in.

**Other runtimes.** DuckDB's Python exited cleanly in 600 of 600 runs. Node, Java, .NET and Chromium had no loop of their own, and none failed at exit in the runs above.

### Two more, while the host stole a quarter of the time

| Test | Cause | Now |
|---|---|---|
| Two of `poisoned_past` | They took a timer's position to be its import's plus one, and another input lay between | They find it in the archive |
| `a_fleet_fails_while_its_copies_move` | The probe asked ten worlds for a commit in turn, within 10 s for all. The record shows that each committed in time, but answers took 0.5 to 0.9 s | It asks them side by side, with the same limit |

A second reader found both as strict as before. The probe that waits for a fleet's copies still asks in turn, and took 22 of its 30 s in that run. It was left, since a quicker one would change which faults a run reaches.

**One failure of that run is not mended.** `no_entry_is_run_from_an_archive_that_is_replaced_during_the_loan` waited in vain for a copy to read the segment that it had gated, though the copy's log shows it making its snapshot again from the archive.
Our guess is that an election left two segments over the same entries, so that the gated one was not needed. The archive was not kept, and eight more runs passed.
