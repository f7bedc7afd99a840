# A client for C and C++

## The problem

A team on Unreal or its own engine could not start. Three clients already keep the same rules of sessions, and each new rule is written three times, so a fourth copy was ruled out.

## Where the core runs

| Option | For | Against |
|---|---|---|
| The game owns the sockets, and feeds the core | No thread, and the least code | Every engine would write a WebSocket, TLS and the timers before its first call |
| The core runs inside `poll`, and only the sockets have a thread | The game reads the core's cache with no copy | Decoding is in the game's frame. A game that loads a level goes silent, so the socket needs pings of its own, as in C#. The Rust driver would be written twice |
| **The whole Rust client on a thread, with a queue of events** | Nothing of the session is new, and a stalled game stays connected | Each change is copied once, and C++ keeps its own tables |

The last was chosen. The Rust client gained `start`, `observe` and `drive`. Its futures were not used, since a verdict could then come after later updates, or after `Closed`.
The queue holds 32 MiB, and then the client's thread waits. A game with 5,000 moving bodies that did not poll for 25 s took 44 MB at most, was disconnected once, and then had every row right.

## Smaller choices

- **C has no cache.** An engine keeps its own entities, and a second copy of the rows would serve nobody. A change has its key, and the text of its type.
- **Upgrades are handled in Rust.** The game declares its tables, and rows are packed as it declared them. So the C++ has no rule of evolution, and is only codecs, tables and a query builder.
- **Bad input is refused by the event that any request gets,** so there is no second channel for errors. A request is a ticket that settles when it is dropped, which also covers a panic.
- **No exceptions or RTTI,** since Unreal and Godot are built without them.
- **A join is written as `IN (SELECT ..)`.** The other clients write `JOIN`, and then remove repeats and ask again with a larger limit. The subquery needs neither.
- **The header is written by hand.** It is the reference, and a generator would be one more tool to build. Every struct is used by the tests under AddressSanitizer.

AddressSanitizer is GCC's, and instruments only the C and C++. It still watches the library's heap, so it sees an event that is read too late, or a leak. It does not see inside the Rust.
The player takes 22 s of one busy core to compile, once for each run of the tests. With the undefined-behaviour checks of pointers too it took 38, so those are left out.

## Figures

Processor time for each change, with rows of nine columns that move at 20 Hz. These are three runs on a busy machine, with the library in its test profile, which is only lightly optimised.

| In view | Connect and load | In the game's `poll` | Its worst frame | On the client's thread |
|---|---|---|---|---|
| 20 | 7 to 14 ms | 2.5 to 2.6 µs | 0.06 ms | 11 to 13 µs |
| 225 | 5 to 31 ms | 0.43 to 0.46 µs | 0.13 ms | 1.8 to 2.1 µs |
| 5,000 | 42 to 86 ms | 0.19 to 0.30 µs | 2.1 ms | 0.9 to 1.1 µs |

With 20 in view, nearly all of it is the cost of each frame and each wake-up.

## What is left

No engine's editor was run, and nothing but Linux with GCC. There is no static library, no way to make a match, and no prediction. A live result is copied whole at each change.

## A second reading

A game was built from the CMake package, outside the checkout and under AddressSanitizer, against three nodes. Its callbacks polled, threw, changed the view, removed themselves and closed the client. Two threads each had a client, polled it from a new thread each time, and destroyed it with calls unsettled. Nothing was found, nor with lists that claim 2^62 items.

A C program does not ignore `SIGPIPE`, as a Rust one does. Over 400 cut TLS connections raised none, since every write is a `send` with `MSG_NOSIGNAL`. A change to vectored writes would lose that.
