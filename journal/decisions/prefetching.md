# Making an action cheap

## The problem

Lanternfall replayed at 103,000 actions a second, against a target of 200,000, and the same thread bounds how many
players a world holds. Two earlier profiles had called it flat, and found nothing cheap.

Both were of small worlds. `crates/world/examples/replay.rs` plays the busy world's mix on a bare `World` of any size,
always the same game, and ends with the hashes. At 8 GB it took 14 µs an action under the profiler, and was not flat
at all: 28% was in `Tree::get`, and most of the next ten entries were single loads. Even the 5,000 sessions seemed
to miss the cache three times a call, at about 300 ns each. A player acts every 170 ms, and by then nothing of theirs is left
in it.

## Options

| | |
|---|---|
| A cache of hot rows in front of the trees | It needs invalidating, and does nothing for sessions, scans or writes. Not built |
| Looking the last call's keys up again, a level at a time for a whole batch | It pays for every descent twice. Not built |
| **Remembering the addresses that the last such call read** | A stale address is harmless, so there is nothing to keep right |

A session keeps a *trail* for each of its first eight reducers: up to 47 runs of bytes that the last call's lookups
read. While one call runs, the next one's trail is being fetched. It needs one `unsafe` instruction, and up to 3 KB
for each player who is present. A trail is in no snapshot and no hash.

## The rest was instructions

With the misses hidden, a move still took 2.3 µs in a world that fitted the cache. Timings on shared machines moved by
a third between runs, so we counted instructions with Callgrind instead.

| We saw | Now |
|---|---|
| The reset took 1,400 instructions to find nine marked cards | It tests sixteen cards at once |
| A lookup took 330 in a small table, working out the key's head again at each level | 230, with a `Probe`, a branch search that is always ten comparisons, and all 64 tags tested at once |
| An update went down by recursion, ready to split, and compared its index keys twice | A row of the same size is overwritten at the end of a loop |
| Finding the next timer scanned five indexes and read five rows | It reads five first keys |
| A leaf of timers was reallocated many times as it filled, and again as it emptied | A leaf of rising keys starts at full size, and none shrinks by under 512 bytes |
| The standard `Arc::make_mut` is an atomic exchange, which waits for every earlier store | Sessions and the history use the `Arc` that the trees do |
| The SDK asked for rows with 256 bytes of room, so each 270-byte terrain row was looked up twice | 1 KiB, on the stack |
| The fuel was a global, which the runtime checks the type of at each use | [It is in memory](metering.md#fuel-in-a-register) |

From "Fetch what a session's last such call read…" to "Look a row of up to 1 KiB up once…", an action went from about
25,700 instructions to 20,500, compiling the module included.

## Measured

Nanoseconds an action, with its share of timers, for 5,000 players, on 8-core EPYC virtual machines whose hosts had
other tenants. Compare only within a row. With the same module, every version ended with the same state hash.

| | Before | Fuel in memory | And trails | And fewer instructions |
|---|---|---|---|---|
| 1 GB, one after another | 7,262 | 7,058 | 4,821 | |
| The same on a second machine | 8,295 | 10,590 | 7,133 | |
| 1 GB, in turn | 11,213, 7,598, 8,775 | | 5,302, 4,861, 4,798 | 6,408, 6,383, 4,551 |
| 0.5 GB, side by side, eight runs each | | | 6,112 to 7,647 | 4,615 to 6,638 |
| 8 GB, side by side | 13,141, 9,593, 7,955 | | | 6,763, 6,785, 4,272 |
| 20 GB, alone, one run | | | | 3,307 |

The third row made the last step look like a loss. Runs made at the same moment share their neighbours' noise, and
there it was a seventh faster on average, so we measured side by side from then on.

We feared that trails would cost something where they cannot help. One binary with a switch, three runs each in turn:
`transfer`, whose accounts are drawn at random, did 501,000, 505,000 and 543,000 a second without them, and 518,000,
492,000 and 602,000 with. That was with 5,120 calls in flight, and one run of each kind had misses.

## What did not help

- **Looking ahead across log entries.** An entry has about six calls, and the first has no call before it to hide
  behind. We expected that to cost a tenth. With entries ten times as long, an action took 3,704 to 4,675 ns
  against 3,842 to 4,146, so we did not build it.
- **Other kinds of prefetch.** `prefetcht1` gave 3,825 to 4,791 and `prefetchnta` 3,859 to 4,261, in the same runs.
- **Blaming the guest.** We expected much from fewer host calls and a leaner SDK. The module's own code was 7% of the
  time at 8 GB.

## What is left

Lookups are still a fifth of the time at 20 GB. Timers have no trail, and a reducer that a player seldom calls has a
stale one. On a lightly loaded virtual machine the thread wakes to cold caches at every flush, and two rough readings
put an action at 27 and 44 µs, views included; the figures above are for a thread that is kept busy.

## Paths in place of addresses

In a node, lookups were still 16% of the thread, most of it waiting for a leaf's tags or an entry. Every snapshot, audit and new mirror makes the world copy each leaf that it writes, which leaves all addresses stale.
A trail now holds each lookup's path and tag, which survive that. It is followed in three steps, during the three calls before its own. Sessions' slots are boxed, and a pipeline's calls follow no trail.

We expected a tenth. With one old node beside two new ones, under the same 17,500 players, lookups fell from 709 samples to 530, but following cost what that saved: the thread was 53% busy, against 56 and 53%.
About one lookup in ten was then fetching another entry with the same tag. That is mended, but was not measured alone. We kept paths since a trail takes 160 bytes where it took 448.

[Fetching a mirror's index entries ahead](mirror-indexes.patch) moved 683 samples to 662 in the same run, and was dropped.
