# Updates are compressed against slots

## The problem

A player of `busy-world` was sent 10,100 bytes a second with TLS. For 250,000 of them that is $455 an hour at $0.05 a GB, against $10 for their cores.
The aim was 5,000. Headers take 76 bytes a packet, or 2,100 a second, so the payload had to fall to about a third.

By those prices a microsecond is worth a quarter of a byte, so nearly any compression pays. But a fleet has about 500 µs a second for each player, and deflate would take most of that.

## What was compared

[The trial](compression-trials.rs) plays 329 captured connections of a busy world, six times over and interleaved, so that each context is cold at its next frame.
They had 28 frames and about 400 operations a second. Times are from one run, with seven trials side by side on eight cores of a busy machine,
where a repeat could take three times as long. Deflate is `zlib-rs`; the study of the network had 16 µs for level 6, with warm caches.
The hour is of 250,000 players, with headers, cores at $0.044 and memory at $0.005 a GB.

| Encoding | Bytes a second | µs a frame | KiB a connection | An hour |
|---|---|---|---|---|
| Plain | 8,058 | | | $459 |
| Varints for integers and keys | 4,210 | Not timed. It is once for each row | | $286 |
| Deflate, level 1, a window of 4 KiB | 3,494 | 13 | 201 | $258 |
| zstd, level 3, a window of 32 KiB | 3,301 | 20 | 348 | $252 |
| Deflate, level 6, a window of 32 KiB | 2,626 | 78 | 313 | $239 |
| Varints, and then that | 2,360 | 43 | 313 | $216 |
| Varints, and then slots | 1,980 | 2.8 | 19 | $187 |
| **Slots** | **1,931** | **2.2** | **19** | **$184** |
| Slots, and then deflate | 1,890 | 27 | 332 | $191 |

Slots cost least, so all three clients ask for them, and nothing else is shipped. Varints exist only in the trial. They add nothing to slots, which skip the bytes that do not change
where varints skip those that are zero. They would also need a second form of every value in each client.

No library does this, so it is our own code: about 90 lines in each client. Deflate would have needed a library in two of them, since a browser's `DecompressionStream` is
asynchronous and shows no frame's end.

## The design

[The format](../../crates/types/src/protocol/compression/README.md) has 249 slots, each with an operation and the mask of the bytes in which it last changed. A slot is found by an operation's
*shape*: its query, length, kind and columns. Most operations are then a slot's number and three or four bytes. Nothing is trained, and no schema is used.

It was found in steps, on 30 of those connections. Deflate left 2,533 bytes a second of their 7,977.

| Step | Bytes a second | |
|---|---|---|
| A slot for each patched row, and a mask in each operation | 2,767 | **Our first guess, and worse than deflate.** A player sees more rows than there are slots, and they pushed out the shapes |
| New slots start as zeros | 2,560 | |
| A second chance before a slot is used again | 2,485 | Dropped |
| 500 slots | 2,281 | Dropped |
| A slot for each shape, with the key's low bytes sent every time | 2,425 | |
| And a slot keeps its mask; 124 slots, so that one byte has both a slot and a flag | 2,266 | |
| The same with 249 slots, and an extra byte for a new mask | **1,883** | Chosen |
| A new mask also keeps the old one's bits | 1,881 | Dropped |
| A new slot starts from another query's | 1,865 | Dropped, so that no query's rows affect the size of another's |

Lanternfall's keys are small numbers. A game that keys its rows by identity would send 16 bytes each time, so a key with more than three bytes that are not zero still gets a slot of its own.

**Time.** At first two fifths of it was waiting for one slot after another, and a fifth was searching the tags. Slots are now fetched sixteen at a time, by a table of hints, which halved it in two runs side by side.

**Asking.** The plan was a parameter in the URL. A node of f116f0ee refuses that with 400, which a browser cannot tell from a dead node. So `Speaks` offers, and the client sends one byte behind its hello.

## What it gains and costs

On 32 cores, with TLS and 0.02 GB, without LTO or a profile. The old build is 87592ab2c, and the two alternated. The busy world ran for 8 s and the small one for 5. No answer was wrong or missed.
The host stole 3 to 12% of the runs marked †, so their latencies count neither way.

| `busy-world` | Before | With [the rate](write-rate.md) and slots |
|---|---|---|
| Bytes to a player in a second | 10,197; 10,314; 10,311 | **4,052; 4,118; 4,098** |
| Packets | 28.4; 28.4; 28.5 | 28.5; 28.7; 28.4 |
| Gateways' cores | 3.54; 3.78; 3.80† | 4.08; 3.90†; 4.57† |
| Memory, GB | 1.59; 1.66; 1.62 | 1.73; 1.76; 1.79 |
| Reply p99, ms | 7.3; 7.3; 8.8† | 7.5; 24†; 12† |
| Watcher p99, ms | 43; 44; 44† | 44; 52†; 48† |

The rate changes nothing there, so this is what slots do by themselves: 60% fewer bytes, for about a tenth more of the gateways' time. In `small-world` they take the rate's
10,500 bytes, which is without TLS, to 4,600 with it. Their cost in `fleet-capacity` and `capacity` was not measured.

## What is left

- **Headers are now half of the bytes.** Only a lower `updates_per_s` cuts those.
- **The design was chosen on one game.** Floats keep two or three changing bytes of four, and text gains nothing unless it repeats: the benchmark's chat always does, which flatters slots and deflate alike.
  Rows of random bytes grow by a few percent, and by a sixth when their shape is new.
- **A view with over 249 busy shapes, or long keys, thrashes.** It then saves only the zeros. Lanternfall's 49 queries use about 200.
- Frames of over 128 KiB go plain, and so do those with a large change that is shared. So a crowd's large rounds and a large first view gain nothing.

## A second reading

Round trips and damaged frames held for 1,000 fresh cases each. By reading, a context belongs to one connection, and only operations enter it.

**Nothing bounded the time that one client could make it take.** A client may hold 1,024 queries that match one row, and every operation then misses the slots and searches both lists of tags.
These are the best of 15 runs of a loop round the compressor alone, on a loaded machine. Copying an operation to an outbox took 4 to 7 ns there.

| ns for an operation | 49 queries | 200 | 1,024 | 200, with new long keys |
|---|--:|--:|--:|--:|
| As built | 26 | 40 | 399 | 277 |
| Tags searched 32 at a time | 34 | 31 | 92 | 193 |

So by arithmetic one guest who reads 5 MB a second could take a fifth of a gateway. A quicker search only lowers the factor, and was not kept.
A connection now has 250 kB compressed in a second, which is 25 times a busy world's player, and its other frames go plain. That is about a hundredth of a core, or two with the smallest operations.
