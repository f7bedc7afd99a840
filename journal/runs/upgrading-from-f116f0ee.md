# Upgrading from f116f0ee, and old data and programs

Nothing was lost, and no answer was wrong. Two upgrade steps were missing from the changelog, and the packages lacked the recipes' code.
The machine's load was 75 to 600 on 20 cores throughout, so **the times here are upper bounds,** and liveness was not shown.

## Stored data

The five tests of `tests/old-data` pass at 94ea0e5d, for dce1050, efa92482, 495c5681 and f116f0ee. They do compare contents: they failed when one expected row of `realm`, one of a sleeping world, or one keyed call's value was altered.

d455708 has no recording, so it was built. It ran Lanternfall with two players connected, and its own command restored that into 94ea0e5d, from its archive and from a data folder, as the manual says.
Of 2,335 rows, only the four that `disconnect` removes had gone. The three columns that a timer keeps changing, and that timer's row, were left to the hash. Today's command then restored the new archive to the same rows.

## A loaded cluster

[The script](upgrading-from-f116f0ee.py) starts f116f0ee with an archive. All the modules and clients are that release's.

- Its fault test's recorder plays four or ten worlds, with its Rust client and raw sockets, and its checker judges the record.
- Its TypeScript and C# clients check their caches after each call.
- Of 120 sleeping worlds, in Rust and TypeScript, half are visited and half are left alone. Matches are made, revisited and left to expire. Each world has one writer, so every answer is known beforehand, and old keys are repeated.
- Six worlds' timers send each other crates, and three of those worlds sleep in between. Each crate must end in one world, and each timer fire as often as it was set to.

The revision must be 7 while the binaries are mixed, and 8 in every world afterwards. Positions from throughout are replayed from the archive to the hashes that the nodes showed.
Then every disk is wiped, and `restore --all` fills new clusters: at the end, and at a moment before, amid and after the upgrade.

| Plan | Faults while mixed | New binary | Calls in the record | Messages | Hashes | Whole restores checked | Longest wait |
|---|---|---|---|---|---|---|---|
| `stops`, 3 nodes | Kills of old and new nodes, `--max-revision`, two nodes going back | 94ea0e5d | 290,318 | None | Not kept | None | Not kept |
| `faults`, 3 nodes | A reboot, three wiped disks, a pause, a kill of all | 94ea0e5d | Not kept | 24,039 | 38 | All four | 24 s |
| `zones`, 9 nodes | A zone at a time, a node away for 40 s, a wiped disk | 94ea0e5d | 236,701 | 26,442 | 59 | All four | 41 s |
| `shuffled`, 5 nodes | Four reboots, four kills, a wiped disk | Later† | 225,626 | 28,848 | 55 | End, before | 42 s |
| `stops` | As above | Later† | 172,077 | 24,039 | 48 | End, before | 17 s |
| `faults` | As above | Later† | 218,354 | 28,848 | 51 | End | 24 s |

† 93471a1c0 with the last fixes to restores and samples. These runs were ended during their restores, to free the machine.

Every promise that the checker tests held in all six. What went wrong:

- **A seventh run, of `stops`, gave up** when its first upgraded node was not ready in 120 s. The load was about 250. Before any node was upgraded, calls had waited 21 s and worlds were in their twentieth epoch, and afterwards the links kept dropping and disks stalled. So starvation is the likely cause, but it is not proven. The fifth row is the same plan and seed.
- The first run's worlds had no crates, since the script did not check the call that should have stocked them. Its checks of crates and timers failed, as they should.
- In the second and fifth, the recorder ended 28 and 6 s before the revision rose. The other clients played on.
- The wait of 41 s is about as long as the node was away, and the script did not yet say which request it was. The later long waits came with stalled disks and lost primaries.

No link was cut, and TLS and S3 were not used.

## Old programs

f116f0ee's own tests were run with 94ea0e5d's binary in place of theirs, and with their own modules and Rust client.

| What | Passed | The rest |
|---|---|---|
| Its conformance suite, with its own three clients | 114 of 115 | A raw socket gives no `minor`, which the changelog has |
| Its tests of commands, routes, metrics and alerts, and the Rust tutorial | 154 of 166 | See below |
| Its players' source in TypeScript and C#, with today's bindings | 7 of 7 | |
| Its 86 commands, with 626 flags in all | All exist | `--stages` and `--gateways` have other defaults |
| The metrics and alerts that its manual names | All exist | |

Four of the twelve wait for revision 7, one reads a log with the old library, and one wants every metric in the old manual. Three have a mock that never answers a second request on a connection.
Two are steps that the changelog had: a `numeric` parameter, and 409 for another administrator's key. The last was a missing step: a world that lives on under a new name is not restored again. Two worlds cannot both take its place, so the refusal stays.

The tutorial has not changed by a word, so today's tests follow the old one in both languages. Nor has the source of any module but Lanternfall's and `prospecting`.
The old Lanternfall in Rust, and the old bank in TypeScript, were built with today's SDKs and published over their old builds, with no change of schema. The old Rust client's source was not built again.

## What only served older programs

Clients without a minor version, and the two fallbacks that dropped a restore's ancestors and a deletion's receipts, had already gone. The command had three more allowances for older nodes, which have now gone too.

Four features only keep a kind of message from peers of 495c5681: `forced_ends`, `peers_tell_of_closures`, `deletions_use_ballast` and `matches_tell_of_no_room`. **I deleted them, and put them back.**
Such a peer drops what it cannot read, so it would have to be refused. But it has today's handshake, and its pings are those of a newer node that is held at revision 6. A refusal would be more code than the four conditions.
`--found never` stays because nodes' files have it, and the old form of a restore's opening because d455708's data needs it.

## A fast game, from the packages

A new game, in Rust and in TypeScript, was made outside the checkout with the command and the client from npm, and the NuGet, Unity and CMake packages. It has 20,000 bodies that a tick moves, on three nodes. Each figure is of one run at a load of about 200.

| Part | Small view | Large view | Also |
|---|---|---|---|
| A prediction after a frame, 100 ms away, in Node and Chromium, with 20 and 20,000 rows | 335 to 390 µs | 270 to 380 µs | A call that is not predicted takes 100 to 150. All 2,400 steps showed at once, and neither module had the planted secret |
| The clock, in TypeScript | Within 3 ms | Within 2 ms, and once 20 | In C# and C++, beside a tick that was running late, it was 35 to 210 ms behind |
| C++, for a change, with 20 and 5,000 rows | 3.2 µs | 0.4 µs | A bad call and a bad query get clear errors |
| C# on .NET, bytes for a change, with 225 and 5,000 rows | 56, or 44 with `ReuseRows` | 87, or 17 | With 20 rows, 331 and 26 |
| C# on Mono | 41, or 40 | 57, or 0 | With 20 rows, 128 and 10 |
| Recipes, from a call to a watcher, with 100 and 50,000 rows | 9 to 18 ms | 47 to 73 ms | Ranks, the market and the area of interest. The queue and matchmaking were played, and not timed |

A tick that outgrew its budget showed in `status`, `logs` and the console, with its line. A real Prometheus, with the packaged rules, paged after 18, 27 and 22 s. With `budget_left()` the same tick went on, in both languages. A failing HTTP call showed its error and attempts, and npm's progress was printed.

**C#'s figures are worse than [those on quiet cores](../decisions/csharp-garbage.md).** The world failed over about ten times meanwhile, and a view that is loaded again allocates its rows, which is the likely cause. At a load of 600 it was up to 204 bytes for a large view.
In that run, up to 138 of 200 steps did not show at once. That fits the limit of 64 unsettled predictions, but the reasons were not printed.

A round trip of 30 ms on the 100 ms link looked like a bug. The first estimate is half the time that a socket takes to open, and my delay spared the handshake.

The packaged page of recipes only pointed at code that no package had. The archive and the `.deb` now have it.

**Both misses stand.** No object of the trial's row fits in 32 bytes, since it has 16 of header and 21 of columns. Making it only when the game asks would save nothing for a game that draws what has changed.
Nothing new was tried for a prediction after a wait, since no quiet cores could be had to judge it on.
