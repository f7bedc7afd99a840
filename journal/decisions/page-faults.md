# Who takes the page faults

## The problem

The busy world's median reply was 5 ms, and its p99.9 anywhere from 16 to 130. We had blamed fan-out, and
[changes to the gateways](gateways.md) had not moved the tail. So we stamped each action at nine places on its
way, and logged every turn of any thread that took over 1.2 ms, with its processor time and page faults.

The long turns were all alike: 5 to 19 ms, all of it on the processor, with one to three faults. The machines are
virtual, and a huge page that the guest has never used has no memory behind it. Its first touch takes the host 5 ms
or more. A young node's log grows by a few megabytes a second, so each of three nodes stopped about once a
second, on whichever thread happened to allocate. The load generator did the same.

## Options

One 8-second run of each, with 1,500 players on an 8-core virtual machine.

| | Reply p99, ms | p99.9 |
|---|---|---|
| As it was | 8.7 | 17.4 |
| Never give memory back | 8.3 | 20.5 |
| The same, and no huge pages | 8.6 | 21.6 |
| A thread fills a 32 MB chunk once any page of it is touched | 6.8 | 18.5 |
| It also keeps two chunks filled beyond the last in use | 6.7 | 8.2 |

The last two rows also have the generator's notes in short pages, and the new [write delay](gateways.md).

We had expected the second row to do it, but the cost is in growing, and not in growing again. We do not know why
small pages were no better. The fourth row left one fault in sixteen, and those took up to 18 ms.

Two more were thought of and not built. Allocating, touching and freeing on a spare thread needs nothing of
the system, but mimalloc starts each thread's search at a different chunk, so it would warm the wrong ones. Reserving
all memory at the start means knowing how much a node will need.

## Decision

The last row, in `crates/heap`. A filled chunk is resident whether or not it is in use, so the thread tells the two
apart by whether it is still all zeros. It also does all the giving back, every five minutes.

It costs up to 64 MB a node for the spares, and a node's resident size falls minutes after its needs do. It guesses
at mimalloc's layout. If a later version changes that, the faults return, and nothing breaks.

The first chunk of each new arena, once a gigabyte or less often, is still faulted in by whoever gets there.
