# A player is written to 30 times a second

## The problem

[The write delay follows the load](write-delay.md), so a quiet node spent all that it could spare on promptness. In `small-world` it sent each player 236 packets
and 27,700 bytes a second, four in each frame of a 60 Hz screen. At $0.05 a GB that is $1,247 an hour for 250,000 such players, against $10 for their cores.
Machines that carry 65,000 packets a second ran out of those long before they ran out of cores.

## The rule

A stream of changes is written once in each interval, which is a thirtieth of a second, or what the module declares as `updates_per_s`. The wait for the load still applies
where it is longer. There are three exceptions.

- **A reply** goes at once, takes the changes along, and starts the interval again.
- **A change after a quiet gap,** of nine tenths of an interval, does not wait for the rate.
- **After two such gaps in a row** it does not wait for the load either. That is a tick, and nothing would have joined it.

A gap is measured between changes, and leaves out those that went with a reply. `WaitingWrites::set_write_spacing` lengthens every world's interval, and with it the gap.

## The options

| Option | Why not |
|---|---|
| A fixed delay after the first change | Every tick waits all of it |
| One write in each interval since the last | A tick of 30 Hz that is once put out of step, by a reply or a stray change, stays late for good |
| A token bucket | The same, since it fills no faster than such a tick empties it |
| A reply spends the next write's turn | It gives exactly 30 packets where we have 33, but the change after a reply can wait 66 ms |
| One quiet gap exempts from the load too | By arithmetic, 40% of 30 random changes a second would go alone on a full node. With two it is 16% |
| The rate as a setting in the directory | A new stored field for archives, restores and matches to carry. The game's author knows its tick, and a declaration travels with the module |

## What it gains by itself

The first two rows are three alternating runs on 32 cores, with TLS. The host stole 12% of the first. The last row is one run on eight cores of a busy machine, without TLS.

| `small-world` | Packets to a player in a second | Bytes | Gateways' cores | Watcher p50, p99, ms |
|---|---|---|---|---|
| Before | 208; 260; 262 | 25,600; 29,500; 29,800 | 1.96; 2.01; 1.89 | 5.5, 7.5 |
| With the rate and [compression](compression.md) | 33.5; 33.6; 33.5 | 4,570; 4,600; 4,600 | 0.90; 0.85; 0.77 | 21, 38 |
| With the rate alone | 33.5 | 10,500 | 0.74 | 21, 39 |

So watchers pay 15 ms at the median, which is one frame. A game that wants it back declares 1,000.
`busy-world` already waited longer than this for its load, and is unchanged at 28 packets.

## What is left

- A paced lane keeps its own 25 rounds a second, and ignores a lower rate.
- A tick whose changes reach a gateway in two batches has the second wait for the rate.

## A second reading

Nothing broke. A reply is still written behind the changes in its outbox, and no later change puts off a write that is scheduled.
`update_rate` now publishes a declaration over a live world on a real node, and checks the number of updates and that no reply overtakes one.

Found by reading, and left: a write that a reply has taken along stays in the schedule until its time, and counts as load. So a world with a very low rate and many calls can raise its neighbours' delay, as far as `--write-delay-ms`.
