# The simulator, as the manual described it at efa92482

`reprise sim` runs whole clusters on one thread each, with clocks, a network and disks drawn from a
seed. The code is the code that ships: replication, the log and its recovery, snapshots, the sandbox,
the store, views, and the client's retries. The same seed gives the same run, to the byte.

    reprise sim --seeds 0..10000          # on every core
    reprise sim --seed 42 --trace t.html  # a page that draws nodes, epochs and faults over time
    reprise sim --seed 42 --verbose       # every reply, sync and change of role
    reprise sim --coverage                # how many seeds took each rare path
    reprise sim --workload bank           # or lanternfall, random, orchard, mischief
    reprise sim --module path/to/game     # your own module
    reprise sim --scenario hung_executor  # one directed scenario, in place of a storm
    reprise sim --fleet 100 4000          # what that many nodes and worlds cost to keep and repair
    ./x planted [BUG]                     # show that it can fail

With `--json` it prints `seeds`, `failures`, `needed_operator`, `simulated_s`, `wall_s`, `trace_hash` and `failed`. It
exits non-zero if a seed fails, and prints the promise broken, the last faults and elections, and the
command that repeats it. `--coverage` needs this repository's source.

## A run

Each seed draws a cluster: three to seven nodes that vote and perhaps two that only read, one to three
games, up to six players on WebSockets, and for each game an owner and a guest over HTTP. From seed 1,000,000,000 on, those make most of their calls without a key. It also draws
the speed of the network and the disks, nearly every field of `Tuning`, and its own mix of faults,
leaving most out.

The cluster starts from empty disks. A **storm** of 4 to 20 seconds follows, with faults at random and
on cue: just after a vote, an election, a commit, a trim, or a step of a snapshot or a move. A few are
plots of several faults in a set order. All the while an operator has nodes join, drain and retire, and
worlds and read copies come and go. Then comes the **calm**, in which one fault may last for ever. The
run ends when nothing more is owed.

Every hand-over between actors, every job, and each write and sync of the log takes seeded time.

| Faults in | Are |
|---|---|
| Processes | Crashes, hand-overs, pauses, one actor or one kind of actor starved of its thread, an executor that hangs for good, death at the k-th disk operation |
| Power | Cuts on one node or all. Unsynced writes are lost, torn or reordered, and unsynced names undone |
| Disks | Stalls, errors, a failed sync that a second does not mend, no room; wiped, rolled back, a flipped bit, an unreadable sector, a lost file, a lost log, lost snapshots; a bit or a sector that fails in an idle snapshot |
| Memory | A flipped bit in a row, a module, a schema, a session, a receipt, a mirror, a waiting input or a log entry; a call run differently on one copy, a panic in an executor or a view actor; in a game or in the directory |
| The network | Cuts that are two-way, one-way, partial or flapping; resets; delay, loss, repeats, overtaking |
| Binaries | In a quarter of the seeds, nodes are upgraded and rolled back, before the switch or too late |
| Room | Beside a large game, machines restart with too little memory for it |
| The archive | For one node or all: requests that fail, hang, or take effect though they failed, even much later |
| The fleet | A machine lost for good; two machines with one name, either of which may have the old disk; two of the directory's voters lost; a step of a move that reaches only the joiner; an order overtaken by another |
| Clocks | Drift of up to 5%, one, two or all calendars that jump; every machine off or frozen while minutes go by |
| Clients | Crashes, clients that vanish without closing, slow readers, sockets that are reset or fall silent, requests that time out and move on |

At most one copy of each world is wiped, rolled back, damaged, astray, doubled or lost, until it has caught
up or been replaced. Two nodes may be harmed at once if they share no such world. A log may also rot under a running
node, whose scrub must mend it. And every node may lose power while each log loses committed entries that the others
keep, which counts as harm to none of them.

In the calm an operator looks at the worlds every two seconds. If one is stuck on a machine that will never
answer, the operator switches that machine off and gives `reprise node lost`. `needed_operator` counts the
seeds in which that happened. `--drop-absent-after MS` lets two voters give up an absent third's seat.

Some seeds **overstep** the fault model instead: two copies of one world are harmed at once, both in ways
that show. Every check stays on, so the world must stop or be right. The operator then gives
`reprise recover --accept-loss`, by the command's own survey. If a surviving voter, or any other copy that the directory lists, has every committed entry, nothing may be lost even
then. Otherwise its copies must come to agree and to commit, and its players stay. So do those of a deleted world whose name another takes.
What follows is checked against a replay of the new log, with no model: views, answers to calls and queries, and that each player is served again.

## The checks

| Promise | How |
|---|---|
| 1, durable first | An entry is executed, or a position leaves a node, only once it has been synced by a primary, another node, and a quorum of that world's seats at the time. So is one that a log calls committed |
| 2, survival | Every copy executes the same entries. A new primary has them all, and a seated life gives up none. At each restart, and at a sample of exits and trims, what a power cut would leave is recovered and must hold all that was synced, with a good snapshot for what was trimmed |
| 3, serial order | The log is replayed through a plain model. Every table, outcome, event and query result must match, and whatever is asked after a position was seen is answered from beyond it |
| 4, same hash | After each of its turns, a copy has the hashes of a fresh replay. One that is led astray is healed, and no other catches its fault. A snapshot that a disk calls proven has the replay's hashes at its own position, and, until one of that world's voters is declared lost, the log has two nodes' word for them |
| 5, only forward | For views and queries, across connections |
| 6, one primary | One for each epoch, with a quorum of votes that have been synced. A life votes once in an epoch. A configuration is logged only when the last is committed, and is one joint step from it |
| 7, no trace | A failure leaves the hash, the events and every index as they were |
| 8, run once | Each verdict is compared with what ran, and again at the end, since "refused" is about the future. No receipt is dropped before its lifetime has passed on the simulator's own clock, which leaves out long outages |
| 9, true views | After every update and reply, the cache and the events equal the queries over the model |
| 10, catch up first | A life goes on after a restart only if it has forgotten nothing, and gets a seat only once it has synced all that was committed when it began. A harmed copy answers no one until it holds what it once held |
| Three copies | A configuration has three seats, unless one was a lost machine's. A joiner has the log before it has a seat. No copy is taken away or dropped, and no node retires, while it may have one |
| Assigned time | A world's time is never beyond what two calendars have shown (its voters', or those of the world that it was restored from), and in the calm it reaches any timer that is nearly due |
| Revisions | A world goes on to one only if every node has run a binary that knows it, and no other binary runs it or refuses without cause. In the calm every world reaches the newest |
| Revocation | In a quarter of the seeds, tokens are issued and revoked. One works on every node from its issue, and on none after its revocation. Players connect with them, and no such socket is served once that is acknowledged |
| Room | One game has indexes of megabytes, and the model counts them towards its quota and its cap. Only a node that may vote causes a cap, and in the calm none is left |
| Grants | Those tokens keep asking for new worlds, at any node, and get no more than they were granted |
| Backups | Half of the seeds archive. What is listed loads; a kept position replays to the true hashes and restores into a new world, but not over a live one; it catches up, with no gap unless every voter lost entries. Some seeds restore a world in mid-storm. If an accepted loss takes inputs from the new world and it is refused for its hash, the restore is begun again, and must open with the right one |
| Rewinds | A world that stops at a poison input is rewound from a voter's folder to the true hash, and stays paused. Without `--accept-loss`, no copy that it still had has shown that input |
| Liveness | Within 20 s of the storm, every client is answered and gets a new call through; then, with no traffic, every copy and view catches up, every request that a sound node took is answered, timers fire, and no session stays attached to a client that has gone. That is owed whenever a majority of seated lives, or some life of every seated name, can talk, even with the directory gone for good |
| Upkeep | Within 60 s, every world is on three sound nodes that are not draining, even beside a stalled disk, a cut link or a hung executor, the directory says so, and nothing is left of a copy that was removed. A damaged idle snapshot is replaced within 30 s |
| Spread | By then, too, no sound voter of a world has more of its players than another, beyond what the seed's tuning tolerates: one player, in three seeds of four |

A panic in any crate is a failure too, unless corrupted memory caused it.

The model (`crates/sim/src/model`) shares no code with the store, sandbox, world or query engine. It
is told only what rests on metering: how many timers a tick had time for, which timers are paused, and at
which step an upgrade ends. The scheduler runs too, on made-up timings that are up to 60 times the metered work.

The quorum rule is stated again in `checks/ledger/quorum.rs`, and judged from the records that disks sync.
[The journal](../../journal/decisions/checking-lives.md) lists what is still excused, and why.

### What is excused

| Excuse | How far it goes, and why |
|---|---|
| A restore is refused as "nearly full" | Only if the replay of its log refused a step under a cap, and the whole state is larger than that cap. *Room* checks that the cap had cause |
| A world that a directory's accepted loss has unlisted is owed nothing | It is one that the replay of the surviving log does not list, so what any node believes counts for nothing. That is the loss which the operator accepted. Its id may still not be used again. Only `directory_loses_entries` comes to this |
| Players with issued tokens are kept from a node while its directory is corrupt | A token is checked against that directory, and [such a copy may answer wrongly](../../docs/reference/guarantees.md#their-limits) until it is caught. It lasts only until the copy has a new state. Guests and owners stay on the node, with every check |
| A disk need not keep its vote in a deleted world | Only once the node has logged that it forgets the world, which it may only if the directory has deleted that. If the record was not synced, the disk must have either all that it had, or a run of deleted ids in its place. Every id in such a run must be a deleted world's, or any world's once the directory has lost entries |

## Directed scenarios

A scenario is a script of faults that waits for conditions, so it does what it says under any seed. It has
the tuning that ships and every check. Each repeats a way in which Reprise once failed.

| Name | What happens |
|---|---|
| `deposed_primary_in_a_move` | A cut-off primary hears that its successor has committed the move that it logged too |
| `leaver_is_primary` | The primary is drained, and another voter's disk stalls for good in the middle of the move |
| `last_words_come_late` | A dead machine's last messages arrive just before the operator would declare it lost |
| `silent_joiner`, `silent_leaver` | A node that has no seat dies, and all three voters reboot. No operator may be needed |
| `stalled_joiner`, `joiner_cut_off_from_the_primary`, `joiner_cut_off_from_the_world`, `joiner_never_hears`, `primary_never_hears` | A voter dies, and its repair meets a node that is within reach and of no use |
| `stalled_before_it_knows_the_voters` | An empty disk stalls before it has flushed an entry. Its node must count as away |
| `stalled_voter`, `full_voter`, `hung_voter`, `hung_voter_in_a_busy_world`, `wiped_voter_never_hears` | It must be replaced, and not be given the world again |
| `two_voters_lost_in_turn`, `two_directory_voters_lost_in_turn` | A second voter is declared lost before the seat of the first has been filled |
| `poison_moves_nothing` | Every copy stops for three grace periods, and none may be replaced |
| `old_voters_boot_first` | Three former voters, two of them wiped, boot before the present ones |
| `replaced_machine_runs_on`, `replaced_machine_returns` | Two machines have one name, and each of the other voters hears one |
| `rolled_back_witness` | The only peer that a rebooted primary has met is rolled back |
| `old_disk_beside_a_lost_machine`, `two_wiped_disks` | The world must stay down until the loss is accepted |
| `only_learners_have_the_directory` | All of the directory's voters are wiped, and accepting the loss must lose nothing |
| `inputs_press_on_a_new_era` | The directory's forced primary has an input waiting in its first turn, and must log `begin_era` before it |
| `fixed_binary_during_a_rewind` | Every voter gets a fixed binary between a rewind's survey and its deletion |
| `fence_behind_a_hole` | One voter does, and damage has left its log beginning after the fence |
| `one_copy_has_shown_the_poison` | A fixed binary serves a poison input and is taken away. A rewind must want `--accept-loss`, even once that node is off, or rebooted |
| `rewind_in_many_steps` | The rewound world is filled a row at a time, and half of the nodes have no copy of it |
| `players_outlast_a_loss`, `restored_under_its_name`, `rewound_under_its_name` | Players, of whom half are away meanwhile, meet a world's next history, and callers repeat their keys in it |
| `restore_outlasts_a_loss`, `restore_loses_its_last_rows` | Two voters take a restore's rows and are wiped. After the accepted loss the world refuses to open, or to take the receipts, and the restore is begun again |
| `directory_loses_entries` | An accepted loss takes a world's listing and a token's revocation from the directory |
| `voter_out_of_memory` | The world must be capped, and no longer than it must be |
| `queried_during_a_deletion` | A socket's node hears that the world is gone before its copy does |
| `long_queries_wait_for_their_reader` | Their text must count against the node's room |
| `copy_is_dropped_under_a_publish` | The publish must be answered then, and not a minute later |
| `publish_goes_long_unanswered` | The primary drops a publish each time. Its copy must send it again every few seconds, however long it has waited |
| `rot_under_the_next_snapshot` | A snapshot that builds on a damaged one must be given up |
| `revoked_far_from_the_directory` | A token's socket must end, on a node that cannot hear of the revocation |
| `frozen_under_a_revoked_token` | Such a node is frozen while a revoked token's status waits for the directory |
| `acknowledger_is_wiped` | The one replica that has flushed an entry is wiped, and is back before the primary's own flush |
| `views_change_across_upgrades` | Each player has a change of view on its way whenever an upgrade comes |
| `replacement_holds_the_revision_back` | The machine that replaces a lost one has the old binary |
| `flipped_directory` | One bit hides a world from one node's directory, and the nodes reboot in turn |
| `flipped_founders`, `flipped_floor` | One bit changes what a node's directory says of a world, and the node is then given a copy |
| `flipped_entry`, `flipped_input` | One bit changes in an entry that a replica has yet to be sent, or in a call on its way to the log |
| `flipped_module`, `flipped_mirror` | One bit changes in a copy's module, or in a view actor's rows |
| `doubt_outlives_the_process` | A copy fails its audit while it is cut off, and then loses its power |
| `flipped_row_is_asked_for` | One bit spoils a row's text, and a query finds that row before the audit does |
| `wrong_listing`, `flipped_listing` | A node's directory is given up, and what its gateways go by is wrong too |
| `wrong_node_retired` | One node runs the retirement of another as its own |
| `wiped_voter_cut_off_from_the_directory` | A world needs a wiped voter that cannot reach the directory's primary |
| `log_lost_far_from_the_directory` | A voter loses its log while it is cut off, and must keep its snapshots |
| `voter_returns_in_its_epoch` | A copy is dropped and made again, and must keep its vote |
| `holes_in_a_moved_directory` | Damage leaves no node with a directory, after that has left its founders |
| `frozen_in_a_snapshot` | Every machine is frozen for ten minutes between two steps of a snapshot |
| `two_voters_out_of_step` | Rounds of hashes are asked for far oftener than the two remaining copies attest |
| `blackout_and_a_lost_machine` | Five nodes lose power and one never returns. One `node lost` must cure every world |
| `unreliable_archive` | Half of the archive's requests fail, for every node. It must be left with no gap |
| `stalled_lender` | The first peer to offer a snapshot has a disk that has stalled for good |
| `hung_executor` | The primary's executor gets no thread |
| `hung_view_actors` | Its view actors get none, so the executor must stop for them |
| `publishes_in_step` | Sixty attempts at one publish reach a primary that has room for one at a time |
| `failover_without_the_directory` | A world fails over and its nodes restart while the directory is down for good |

## Workloads

| Name | Is |
|---|---|
| `bank` | Transfers between a few accounts |
| `lanternfall` | A crowd in a corner of the map, against the rules written again from its README |
| `random` | Generated schemas, programs and queries, with upgrades in mid-run |
| `orchard` | Four versions of a game that add, move, rename, drop and convert columns, in slices of a few rows. One may fail |
| `mischief` | The test module's traps, loops and statics, driven as `--module` would |

Their modules are kept, built, in `crates/sim/modules`, since another compiler's bytes would give a seed another run. After a change to one of those games or to the
SDK, a test asks for `./x sim-modules`, which builds them again.

`--module` makes up calls from the schema, preferring values that are already in the world. With no
model of your rules, it runs each transaction again alone, and after each one calls every
`#[reducer(invariant)]`. A failure names the invariant and the call that broke it. Only whole public
tables are watched, and the owner's.

## A large fleet

`--fleet NODES WORLDS` runs one fleet with the tuning that ships, all the checks, and no storm. One world
in a hundred is played in, and the rest have no module. It prints what the nodes send when idle. Then it
cuts the power of one machine for good, and later of the steward's, and prints how long their worlds took
to serve and to be repaired. Actors take no time here, so it counts messages and waits, and says nothing
of processors. [The journal](../../journal/decisions/simulating-a-fleet.md) has figures from 12 to 100 nodes.

## Extending it

- **A rare path:** write `probe::reached("crate: what happened")`. If `--coverage` says `never`, mend
  the generator.
- **A planted bug:** guard a line with `probe::planted("name")`. `./x planted` finds it by reading the
  source, and fails unless a seed catches it that passes without it. The feature refuses to compile
  without debug assertions. To watch one:
  `REPRISE_PLANTED=name ./x planted sim --seed N --verbose`. If storms seldom catch it, name a scenario
  for it in `DIRECTED`, in `crates/sim/src/bin/planted.rs`.
- **A fault:** add it to `Fault` and `FAULTS` in `faults/kinds.rs`. If chance takes too long
  to line several up, write a plot in `faults/plots.rs`, or a scenario in `faults/scenarios`.
- **A seed that failed:** fix the system, add the seed to `crates/sim/tests/failed-seeds.txt`, and plant
  the bug. Any change to the code changes what a seed does, so it is the planted bug that keeps watch.

## What it still finds

Of 17,500 fresh seeds at `0eb7221f`, three left a client waiting (N97, N104), one raised a revision too soon (N106), and 57 in 1,000 needed an operator. None lost a write or gave a wrong answer.
Of 42,500 on the commits just before, four failed (N97, N101, N103, N105). A longer sweep would probably find other causes.
The [known issues](../../README.md#known-issues) have those that are open, and [the journal](../../journal/runs/simulator-bugs.md#the-rest-of-those-seeds) sorts the failures of earlier sweeps.

## What it does not cover

Real sockets, threads, files, HTTP parsing and TLS belong to `reprise-server`, and to the tests on real
processes. Actors never run at the same instant, so a data race cannot show. Worlds are small. Clients reach only one of two machines with one name. Only in a scenario does
an accepted loss take entries from the directory, or a restored world get its old name. What a
copy says while its memory is wrong is kept from the clients, since nothing is promised of it.
