# A node uses its idle cores before it delays anyone

## The problem

On nodes of six cores, at 800 players a core, [watchers' p99 had risen from 90 ms to 200](../runs/what-workers-cells-and-templates-gain.md#the-six-core-slice-again-at-09fadf3a) while half the cores idled.
A trace of each part's time showed why. These are the three nodes of one run, as the percentage of the time that each part was awake.

| The replicator | Its four gateways | Pressure | Spacing, ms |
|--:|---|--:|--:|
| 52 | 32, 38, 40, **80** | 100 | 200 |
| 31 | 22, 26, 39, **71** | 72 | 200 |
| 51 | 34, 35, 45, **78** | 96 | 157 |

1. **One gateway had most of the small worlds.** Gateways were balanced by their sockets and waiting writes. But a small world also runs on its gateway's thread, and has few writes waiting, so it costs the most for each player and counted the least.
2. **That gateway kept its worlds.** Whether they would find a core was judged by counting threads. Five and one more were not fewer than six, however little they did.
3. **So one full part made the pressure full, and every watcher of the node was slowed.** That hardly relieved it, since its time went to turns and not to writes.

Two more were found by reading. A limit that lateness had set was remembered for up to 40 s, whatever room the node then had. And once every gateway was full, each new socket went to the emptiest, which scattered every small world over all of them.

## What was built

All of it applies only to a node that is batching, so a busy world's threads are as they were.

| Change | The rule |
|---|---|
| Seats | A gateway's load is its sockets and the time that it is awake. A full one still takes its own worlds' sockets, until it is half a full load ahead of the emptiest |
| Idle cores | They are measured twice a second, as the lesser of what the machine has idle and what the process leaves of its allowance. With a core and a fifth of them all, a full shard sheds its worlds, lateness spaces no writes, and a limit that only lateness set is forgotten |
| Gateways | There is one for each of the first eight cores. Those that this adds take players only while the node is batching |

| Not built | Why |
|---|---|
| More gateways for every node | A busy world on eight cores pins four, beside its executor, views and replicator. With more, none would get a core |
| Judging idleness by the shards' own time | Five shards can never fill eight cores, and the pools, the jobs and other processes would not count |
| Moving sockets between gateways | It would mend an imbalance after the fact, but a connection's state is spread over the gateway and its view actors |
| Pressure that ignores a full gateway while cores idle | It has a switch, but was not run. With even gateways there is little left for it to gain |

## What it gains

One release build, with LTO and the profile, had [a switch for each change](idle-cores-switches.patch), which applies to 1587eda00. [The script](idle-cores.sh) ran old and new in turn on a quiet 32-core EPYC virtual machine, with one seed for each round.
The host stole 0.3% at most, and no run had a miss or a wrong answer. The limits are 50 ms for replies and 100 for watchers.

| Six cores a node, 800 players a core | µs an action | Reply p50, ms | Reply p99 | Watchers' p50 | Watchers' p99 | GB |
|---|---|---|---|---|---|---|
| Old | 304; 333; 326 | 26; 38; 32 | 76; 146; 96 | 58; 114; 85 | 212; 269; 237 | 20.3; 20.8; 20.8 |
| Seats and idle cores, with four gateways (one run) | 324 | 16 | 28 | 38 | 58 | 21.9 |
| **All three** | 371; 392; 360 | 12; 15; 12 | **23; 34; 21** | 34; 36; 33 | **56; 61; 54** | 21.2; 22.5; 21.0 |

**Six cores now hold 800 players each, as two do.** Every part was then awake for 34 to 53% of the time, and no writes were spaced.
The new build takes 10 to 22% more processor time there, since it makes the writes that the old one held back, and a node with room batches less.

Seats and idle cores were not told apart. In their run the gateways were at 54 to 61%, which is too little for either use of idle cores, so that gain is the seats'. The rule for idle cores has only its unit tests, and is there for the imbalance that seats cannot foresee.
The two further gateways take 7 ms off the reply p99 for a tenth more time, in one pair. Their purpose is a fuller node, which was not run.

| Two cores a node, 1,000 players a core, side by side | µs an action | Reply p99, ms | Watchers' p99 | GB |
|---|---|---|---|---|
| Old | 379; 374 | 96; 64 | 182; 108 | 7.7; 7.7 |
| New | 370; 379; 370 | 49; 66; 66 | 91; 99; 133 | 7.7; 7.8; 7.8 |

**So 1,000 players a core held once in three runs, and the first step of 1,300 is still missed.** The nodes are now less even than their gateways: in one run those were at 67, 67 and 52%.

## Huge pages

A fuller node batches more, which had confounded [the earlier pairs](cheaper-work.md#what-failed). So these had the pressure fixed at full, and no spacing. Each column is one seed, run side by side on nodes of one core, with 450 players a core and no LTO or profile.
The variants changed cores between columns. Other cores were compiling, and under 0.5% was stolen. Two like runs, side by side, had differed by 0.4%.

| µs an action | 1 | 2 | 3 | 4 | Gain | GB |
|---|--:|--:|--:|--:|--:|--:|
| Small pages, as shipped | 649 | 735 | 701 | 729 | | 2.3 |
| **The fast heap:** huge pages, filled ahead, and what is freed is kept | 589 | 663 | 638 | | 9 to 10% | 4.2 |
| The same once the node batches, giving back every 2 s | | | | 687 | 6% | 3.0 |
| Huge pages, and otherwise lean | | | 669 | 682 | 4 to 6% | 2.6 |

On the quiet machine, beside the two-core runs above and with the pressure free, a heap that turned fast once the node batched took 360 and 359 µs against 370 and 379, and 10.4 and 11.2 GB against 7.8. Its reply p99 was 65 and 43 ms against 49 and 66.
The last row gained nothing there, in one run. The longest stall was not measured.
One run of 300 sleeping worlds with the fast heap had 3.3 MB resident for each copy of 1 MB, since nothing is given back for five minutes. Its three companions did not end in time on a machine that was overloaded, so it has no pair.

**They stay off, and `--huge-pages` turns them on.** They save 3 to 10% of the time, and not 14 to 19, for 35 to 87% more memory, whose target a fleet misses too.
Turning them on only under pressure was not built. Gathering the small pages copies the whole heap, just when the node has no time for that.

## What failed

- **Time slices.** Jobs and replays asked the scheduler for 20 ms, the shards for 1 and the log for 0.1, so that waking threads would go first. The reply p99 was 76 ms against 70, in one run with 5% stolen.
- **Telling ticks from chance** under pressure, by whether the last two gaps are alike. It saved 4.6 and 2.1% with the pressure fixed, and nothing in one run on the quiet machine.
- **Measuring latency beside compilers.** Reserved cores had up to 14% stolen. Only traces, and runs side by side, said anything.

## Wrong guesses

- That four gateways filled first. One did, and the rest were under half.
- That the replicator would bound a six-core node next. It is awake for 36 to 47% of the time, like each gateway, so [its workers](replicator-for-each-shard.md) were not measured again.

## What stands in the way

- **`fleet` was not run with these changes, or profiled.** Most of its worst world's [274 to 380 ms](../runs/what-the-main-jobs-first-changes-gain.md#fleet) was the method: those runs had time stolen, and f116f0ee had 128 to 803 in the same rounds.
  A later quiet run, before these changes, gave 81 ms against f116f0ee's 51 and 64. That rest is not explained.
- **A slice's profile is still flat.** Sends have 17%, executors with their views 22%, the replicator 15%, and jobs 13%. No function of ours has over 2%.
- **Jobs come in a wave.** Worlds that were loaded together are saved together, some 20 s later. In one profile that tripled the jobs' time for the first 5 s of the measuring. Nothing paces snapshots across a node's worlds.
- **Leads are balanced over minutes,** so in a slice the fullest node decides, while another has room.
- **The 500 ms in [a night's rollout](../runs/night-of-30000.md) is not mended.** Lateness spaces writes by 200 ms at most, so that was presumably taken for a queue. Pings cannot tell a full network from two peers whose replicators are both behind.
- **A gateway's time is known half a second late.** So a rush of arrivals can overfill the one that was emptiest. That was not measured.
