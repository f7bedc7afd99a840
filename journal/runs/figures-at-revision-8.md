# The figures at revision 8

Every run of the release build (*new*), with f116f0ee's (*old*) beside it. These are the first figures since f116f0ee with LTO and a fresh profile.

**None of the 76 runs that were checked had a wrong answer.** Two more collapsed, both of the old build, and `queries` was cut off.

- **Better:** a launch night at half load misses no call, and takes a fifth less processor time. A fleet's core holds 1,000 players, and once 1,200. `transfer` reaches 737,000 to 782,000 a second. A player receives about a third of the bytes.
- **Worse:** `failover`'s worst gap, its hand-over and a killed replica's gap. In `fleet`, the worst world's p99 and the repair's length.
- **Perhaps worse:** 15,000 players held in two quiet runs of four, and the old build's in two of two. `large-world` had a p99 of 12 ms, against 7.8 on another day.
- **Missed:** 20,000 players, a million transfers, 1,300 players a core, a night's gap of 2 s, and `surge`.

## The method

The nodes and the players shared a virtual machine that ran nothing else: 32 AMD EPYC cores (Zen 3), 128 GiB, Linux 6.18 and Rust 1.95. Its host had other tenants. Flushes lasted at least 2 ms.
Each side was built by `./x build`. Old and new took turns, the old first, and every run had new nodes and a fresh seed. [The script](figures-at-revision-8.sh) has each command line. Most measure for less than the default time.

    ./x build --bin reprise-bench
    figures-at-revision-8.sh modules bank lanternfall
    BENCH=NEW/target/release/reprise-bench figures-at-revision-8.sh transfer busy-world capacity-15000

The new harness drove both sides, each with its own modules. So the old nodes had today's client, and no figure compares the clients.
There were three sittings, each on another machine of that kind:

| Sitting | The product's code | Its profile |
|---|---|---|
| 1 | 94ea0e5d | Recorded by `./x profile` on that quiet machine, and not kept |
| 2 | The same | The committed one, which was recorded on a machine so busy that its training had refusals |
| 3 | d8c4d8309, which adds [idle cores](../decisions/idle-cores.md) and held hellos | The committed one |

Each cell has the runs in order, and times are in ms unless they say otherwise. Brackets mark a run in which the host stole over 0.5%, whose timings count neither way.

## `transfer`

The published depth was measured for 10 s, and each other for 5. No run had a miss at the published depth. The new build's fourth run is of the second sitting.

| | Old | New |
|---|---|---|
| Stolen, % | 0.01; 0.01; 0.84 | 0.00; 0.01; 1.65; 0.01 |
| Thousands a second, 2,560 in flight | 451; 476; (437) | 506; 496; (429); 456 |
| Its p99 | 11.7; 10.3; (9.5) | 7.4; 7.8; (9.7); 11.3 |
| Its cores | 8.1; 8.0; (8.2) | 7.7; 7.8; (8.0); 8.0 |
| The world's thread, µs a transfer | 1.72; 1.50; (1.83) | 1.25; 1.26; (1.80); 1.39 |
| 640 in flight | 144; 143; (131) | 146; 146; (131); 145 |
| 5,120 | 528; **685**; (444) | 710; **737**; (548); 690 |
| 10,240 | 514; 652; (423) | 688; 654; (531); 624 |
| 40,960 | **544**; 594; (474) | **769**; 688; (480); **782** |
| Seeds | 4288192189; 2776104545; 881454704 | 2016231411; 2203632154; 3264804267; 3398621784 |

## `busy-world`

5,000 players and 1 GB, for 20 s, in the first sitting. No run had a miss.

| | Old | New |
|---|---|---|
| Stolen, % | 0.08; 0.03; 17.6 | 0.52; 0.06; 0.17 |
| Reply p50 | 5.3; 5.2; (9.0) | (5.2); 5.1; 5.2 |
| Reply p99 | 7.5; 7.0; (25.2) | (7.3); 6.9; 7.0 |
| Reply p99.9 | 12.4; 9.6; (35.8) | (10.6); 9.7; 9.7 |
| Watchers' p99 | 43; 43; (51) | (43); 43; 43 |
| The longest stall | 9; 6; (21) | (9); 12; 7 |
| The generator's lag, p99 | 0.5; 0.5; (4.2) | (0.5); 0.5; 0.5 |
| Cores | 7.2; 6.8; (8.3) | (6.9); 6.5; 6.4 |
| The world's thread, µs an action | 11.8; 11.6; (15.2) | (11.0); 10.8; 10.9 |
| GB | 5.2; 5.3; 5.4 | 5.5; 5.4; 5.4 |
| Bytes to a player in a second, in 28 or 29 packets | 9,689; 9,743; 9,618 | 3,477; 3,496; 3,472 |
| Seeds | 376048942; 3043403509; 784541069 | 1505555346; 1467667195; 2552624858 |

## `capacity`

Each size had 1 GB and ran for 20 s, with eight cores for each node. A dash is a percentile that fell on a miss.

| Players | Build, sitting | Seed | Stolen, % | Misses | Reply p50 | p99 | p99.9 | Watchers' p99 | Stall | Generator's lag | Thread, µs | GB | |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 15,000 | Old, 1 | 3112319560 | 0.22 | 0 | 5.5 | 8.5 | 12 | 45 | 10 | 0.4 | 8.1 | 6.1 | Holds |
| | Old, 1 | 4223343011 | 0.32 | 0 | 5.5 | 9.1 | 20 | 46 | 6 | 0.4 | 7.8 | 6.0 | Holds |
| | Old, 1 | 2469163850 | 1.84 | 0 | 6.0 | 24 | 52 | 52 | 23 | 1.1 | 8.6 | 6.3 | (Stolen) |
| | New, 1 | 3308543360 | 8.65 | 11,585 | 19 | 1,633 | – | 1,285 | 74 | 46 | 9.4 | 7.6 | (Stolen) |
| | New, 1 | 1795351199 | 0.02 | 0 | 5.2 | 6.8 | 9 | 45 | 4 | 0.4 | 7.2 | 6.5 | Holds |
| | New, 1 | 1982291921 | 4.75 | 2,001 | 5.4 | 1,855 | 2,796 | 1,846 | 21 | 73 | 7.1 | 7.2 | (Stolen) |
| | New, 2 | 3428222213 | 0.15 | 0 | 5.3 | 36 | 97 | 60 | 6 | 1.1 | 7.5 | 6.5 | **Too slow** |
| | New, 3 | 1484169738 | 0.41 | 0 | 5.7 | 12.9 | 29 | 47 | 6 | 0.7 | 8.0 | 6.5 | **Too slow** |
| | New, 3 | 4138788316 | 0.04 | 0 | 5.2 | 7.1 | 12 | 46 | 9 | 0.5 | 7.1 | 6.6 | Holds |
| 17,500 | New, 2 | 3835029446 | 0.67 | 3,933 | 16 | 410 | – | 273 | 2 | 8.3 | 8.6 | 7.6 | (Stolen) |
| 20,000 | Old, 1 | 3946869811 | 0.18 | | | | | | | | | | **Collapsed:** 70% answered |
| | Old, 1 | 2767321695 | 0.04 | 132,919 | 22 | – | – | 1,427 | 97 | 23 | 8.0 | 7.7 | **Misses** |
| | Old, 1 | 258986088 | 6.41 | | | | | | | | | | (Collapsed: 25% answered) |
| | New, 1 | 13622951 | 0.96 | 40,723 | 37 | – | – | 1,369 | 5 | 32 | 8.2 | 8.1 | (Stolen) |
| | New, 1 | 431932275 | 0.01 | 0 | 6.1 | 41 | 55 | 73 | 2 | 0.7 | 7.7 | 7.0 | **Too slow** |
| | New, 1 | 3433571777 | 4.40 | 255,552 | 96 | – | – | 1,466 | 9 | 24 | 9.2 | 8.2 | (Stolen) |

A collapsed size has no figures, and its answers were not checked.
Both slow quiet runs at 15,000 had the committed profile, but so did one that held with 7.1 µs of the thread. They also had more stolen time than the two that held. The old build ran only in the first sitting, so the profile, the code and the machine are not told apart.

## `failover`

5,000 players and 0.2 GB, with each of 15 faults once, in the first sitting. No call was missed, lost or doubled, and no view was reloaded.

| | Old | New |
|---|---|---|
| Stolen, % | 0.02; 0.03; 9.6 | 0.06; 0.03; 5.5 |
| **The worst gap** | 478; 470; (624) | 568; 517; (642) |
| The primary is killed | 310; 293; (350) | 401; 165; (360) |
| Paused | 356; 379; (624) | 467; 366; (518) |
| Cut off | 451; 347; (562) | 297; 312; (340) |
| Its disk stalls | 258; 253; (389) | 207; 213; (208) |
| It cannot send | 267; 311; (439) | 282; 290; (309) |
| It is cut off from its peers only | 478; 470; (581) | 568; 517; (642) |
| It is told to stop | 35; 49; (104) | 48; 61; (69) |
| A replica is killed | 339; 273; (402) | 417; 507; (601) |
| Paused | 308; 282; (317) | 267; 391; (418) |
| Cut off | 444; 442; (467) | 265; 342; (444) |
| Its disk stalls | 80; 64; (161) | 332; 67; (75) |
| It cannot send | 260; 432; (351) | 284; 258; (269) |
| It is cut off from its peers only | 445; 441; (615) | 468; 476; (573) |
| It is told to stop | 49; 43; (183) | 60; 48; (51) |
| Until 99% of views are current | 1,199; 1,197; (1,272) | 1,649; 1,641; (1,656) |
| The gap of a player who only watches | 979; 960; (962) | 856; 858; (866) |
| A planned hand-over | 36; 36; (36) | 47; 54; (53) |
| Seeds | 934144547; 1231918890; 1183527409 | 3781779323; 3898719806; 2235019434 |

[A first look at the causes](squeezes-and-failovers-again.md#failovers-against-f116f0ee) mended none.

## `fleet`

Its full size, with `--no-idle-cost --seconds 15`. Two pairs are of the first sitting, and the last of the third. No call was missed when calm, and no world moved twice.

| | Old | New |
|---|---|---|
| Stolen, % | 0.04; 0.23; 0.16 | 0.38; 14.3; 0.41 |
| Cores | 19.2; 19.6; 19.2 | 17.4; (16.8); 17.8 |
| GB | 15.4; 14.6; 15.1 | 14.4; 14.1; 13.1 |
| Memory over rows | 3.8; 3.6; 3.7 | 3.5; 3.3; 3.2 |
| **The worst world's reply p99** | 51; 64; 54 | 81; (322); 107 |
| Everyone's reply p50 | 14; 16; 15 | 11; (16); 12 |
| Its p99 | 38; 55; 36 | 44; (160); 64 |
| Watchers' p99 | 60; 75; 57 | 70; (257); 94 |
| The generator's lag, p99 | 6; 8; 6 | 4; (13); 6 |
| Bytes to a player in a second | 6,949; 6,848; 7,010 | 2,742; 2,683; 2,736 |
| Packets | 41; 40; 41 | 31; 29; 31 |
| Misses, from a node's loss to the repair's end | 1,148; 5; 0 | 0; (34,837); 0 |
| The gap | A miss; a miss; 1,956 | 544; (a miss); 622 |
| Reply p99 meanwhile | 894; 434; 223 | 98; (a miss); 138 |
| **The repair, s, with 30 of grace** | 43; 36; 36 | 48; (81); 49 |
| Seeds | 1827729084; 3038221898; 3956653812 | 1111322684; 3991877594; 688185273 |

## `fleet-capacity`

In the third sitting, with no TLS. The three slices on two-core nodes ran side by side for 20 s, and the six-core one alone for 10 s. There was no search, so nothing above 1,200, or above 800 on six cores, was tried.
The limits are 50 ms for replies and 100 for watchers.

| Cores a node; players a core | | Stolen, % | µs an action | Reply p50 | Reply p99 | Watchers' p99 | GB | Quiet runs that held |
|---|---|---|---|---|---|---|---|---|
| 2; 800 | Old | 4.0; 2.4; 0.03 | 498; 529; 500 | (20); (20); 13 | (95); (52); 26 | (211); (134); 55 | 8.4; 8.4; 8.3 | 1 of 1 |
| | New | 0.2; 0.02; 1.0 | 421; 410; 431 | 15; 12; (16) | 50.02; 25; (33) | 67; 51; (58) | 6.3; 6.3; 6.3 | 1 of 2 |
| 2; 1,000 | Old | 2.2; 1.2; 0.02 | 444; 451; 429 | (28); (24); 15 | (126); (81); 40 | (492); (211); 87 | 10.4; 10.3; 10.3 | 1 of 1 |
| | New | 0.24; 0.02; 0.29 | 372; 361; 367 | 21; 17; 20 | 50.14; 33; 40 | 88; 61; 71 | 7.8; 7.7; 7.7 | 2 of 3 |
| 2; 1,200 | Old | 0.00; 0.00; 0.02 | 395; 367; 363 | 58; 25; 17 | A miss; 212; 62 | 1,791; 670; 139 | 13.5; 12.6; 12.1 | 0 of 3 |
| | New | 0.23; 0.01; 0.02 | 325; 316; 312 | 26; 21; 22 | 61; 41; 47 | 161; 74; 116 | 9.1; 9.1; 9.1 | 1 of 3 |
| 6; 800 | Old | 2.0; 0.6; 0.03 | 421; 412; 385 | (21); (17); 15 | (47); (31); 26 | (83); (67); 60 | 25.2; 25.2; 25.0 | 1 of 1 |
| | New | 0.25; 0.03; 0.05 | 349; 348; 369 | 12; 12; 12 | 21; 18; 19 | 54; 52; 54 | 22.6; 22.2; 21.7 | 3 of 3 |

Only the old build's first run at 1,200 had misses: 9,807. An action takes about a seventh less time on two cores, and a slice a quarter less memory. The old build also held 1,000 in its one quiet run, so the gain in players is 200 a core at most.
[Three more runs at 1,000](../decisions/idle-cores.md#what-it-gains), of a trial build, held once.

| Seeds | Old | New |
|---|---|---|
| 800 | 3787473540; 2316449378; 2172205473 | 2290154047; 3610552477; 691523025 |
| 1,000 | 1057777017; 3606517339; 2848866047 | 3306973062; 3223463142; 2770480529 |
| 1,200 | 2241442133; 1776049569; 1276603656 | 1922038267; 2513678019; 1888534680 |
| Six cores | 1155304608; 3083630570; 476576309 | 1489610587; 1726688214; 1863753162 |

## `launch-night`

`--load 0.5 --seconds 80`, in the third sitting: 5,850 players and 480 matches. Nothing was lost, doubled or left unchecked, nobody was kept out, no match was missed, and no operator acted.

| | Old | New |
|---|---|---|
| Stolen, % | 1.65; 1.46; 0.04 | 0.98; 0.08; 0.05 |
| **Misses** | (16,441); (15,684); 64 | (0); 0; 0 |
| **The worst gap** | (8,556); (7,749); 5,591 | (4,301); 1,997; 4,035 |
| Reply p99 during the faults | (A miss); (a miss); 2,701 | (2,224); 643; 1,852 |
| Cores when calm | 15.2; 13.4; 14.1 | 11.1; 10.2; 11.3 |
| At a quarter of the load | 10.7; 9.1; 9.9 | 7.1; 6.0; 6.4 |
| GB | 14.5; 14.4; 14.6 | 12.4; 12.2; 12.2 |
| Reply p99 when calm | (44); (27); 25 | (21); 18; 19 |
| The worst world's | (61); (38); 29 | (25); 21; 27 |
| Watchers' p99 | (60); (41); 38 | (47); 46; 46 |
| The rollout, s | (19); (14); 10 | (11); 9; 10 |
| Entering a match, p99 | (543); (250); 409 | (427); 281; 439 |
| The most moves of a world | 0; 0; 0 | 1; 1; 1 |
| Crossings missed | (0); (2); 0 | (0); 0; 0 |
| Seeds | 2662992081; 455338800; 3070583242 | 1200074763; 92741592; 2770091412 |

## `large-world`

One run at the full 20 GB, in the second sitting, with seed 729765240 and 0.06% stolen. It had no miss. The old figures are of an earlier run on another day, so they were not taken in turn.

| | Old | New |
|---|---|---|
| Reply p50; p99; p99.9, through two snapshots | A p99 of 7.8 | 5.2; **12.3**; 22.5 |
| Watchers' p99; the longest stall | | 44; 26 |
| Cores; the world's thread, µs an action | | 9.4; 12.5 |
| A copy: GB of memory; its peak over that; GB of disk | | 23.8; 1.06; 7.7 |
| A rebuild under load, s | 44 | 40 |
| Meanwhile: reply p99.9; the longest stall | | 86; 92 |
| A cold start, s | 26 | 28, with 2.1 million actions replayed at 162,000 a second |

## A full network

One run of each at its defaults, in the second sitting, on 16 cores and beside `queries` on eight others.

| | Seed | Stolen, % | Result |
|---|---|---|---|
| `squeeze`, one world | 1008797506 | 0.01 | At 80%, every call is answered within 1 s. At 60% all are answered, with a p99 of 282 ms. No player moves |
| Its fleet | | | Calm 1 s after the squeeze, and 2 s after a machine's loss, with 0.36 moves a player |
| `surge` | 1066830691 | 0.02 | 2,151 of 3,200 are admitted. **Those inside miss 6,601 calls, and their p99 is 5.7 s,** but none is disconnected. All are in 57 s after the nodes are tripled, and 5.2 s after the restart |

`surge` had run only at [smaller sizes](../decisions/strained-nodes.md). Its caps fit 1,600 players, so it let in a third too many. Why was not traced.

## Other shapes

One run of each, in the third sitting. `overload` had the machine. `hostile` had 16 cores, while `runaway` and then `small-world` had the others. That is half of what a world of 5,000 usually has, and `runaway`'s p99 was 42 ms before anything looped.

| | Seed | Stolen, % | Result |
|---|---|---|---|
| `small-world`, 20 s | 1296558895 | 0.03 | Reply p99 6.9 and watchers' 38. 2.1 cores, and 33.5 packets a second to a player |
| `overload` | 3490921907 | 1.13 | Offered 2.4 times its peak of 156,000 a second, it answers 1.03 times that, with 1.23 times the memory and a p99 of (880). Normal again in (1 s) |
| `runaway`, 10 s a stretch | 3056096876 | 0.66 | A loop stops in (5.8). The others' p99 is (44) beside one loop, (137) while every gather loops, and (171) under loops of 10 ms. They miss nothing |
| `hostile`, 5 s an attack | 2604539234 | 0.32 | No breach and no honest call refused, with 1.11 times the memory. **Honest players' worst p99 is 201,** and the neighbour's 13. Which attack that was went unrecorded |

## What did not run, and why

The machine's time ran out before `far-players`, `crossing`, `idle-fleet`, `heavy-calls`, `rankings`, `timers`, `boxes`, `groups`, `crowd`, `rush` and `thinkers`. Nothing ran in TypeScript, and no peer did.
We allowed 330 s for the 39 shapes of `queries`, which was too little, so it left no figures. Three builds took 27 minutes.

Later commits changed restores, clocks, the allowance of `EVERY` queries and when a silent voter loses its seat. No figure includes them.
The profile should be recorded again on a quiet machine. `./x profile` also leaves a stray `.profraw` file in the checkout.
