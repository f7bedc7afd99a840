# Fuzzing

`./x fuzz [TARGET] [SECONDS]` runs libFuzzer on whatever reads bytes from outside. One allocation of
64 MB, 2 GB in all, or 30 s on one input is a failure. Each file of `fuzz/src/targets` starts with what
it checks besides not panicking.

## Getting past the door

- **Checksums.** A switch that skipped them would be a path in the shipped code that must never be
  taken. The targets re-seal their inputs instead, from `docs/internals/formats.md`. The log's then flips a byte, so
  both kinds of damage are tried. A snapshot's input is its manifest and its blocks uncompressed.
- **Sessions.** Random frames never get past the hello. So an input is a script of steps for three
  sockets, against a real node in a one-queue shell. Seeds are made by running the system, and those for
  the client are conversations with that node.
- **Modules.** Few mutations are valid, and compiling is slow. An input that is not a module guides
  `wasm-smith`, and schemas have a target of their own that runs about a hundred times as fast.

None of our crates that are fuzzed has `unsafe` code outside the guest's imports, so we use the leak
sanitizer, which instruments nothing, only to let libFuzzer see allocations. We first added
`-detect_leaks=0`. A 3 MB allocation then passed a limit of 2 MB: **that flag turns the limit off too.**
The runs made that way are not counted below. The sandbox has since [gained a little](cheaper-execution.md)
`unsafe` code, which keeps the addresses of an instance's memories, and no sanitizer checks that.

## Runs

One core each, on a 32-core machine at a load average of 80 to 200, in several rounds on a growing
corpus. For `log` and `snapshot`, only the run after the last fix.

| Target | Seconds | Inputs | Edges reached | Peak MB |
|---|---|---|---|---|
| `client_frames` | 965 | 119,490 | 16,091 | 105 |
| `server_frames` | 422 | 1,225,215 | 4,478 | 44 |
| `websocket` | 241 | 543,641 | 184 | 31 |
| `peer_messages` | 422 | 3,406,965 | 4,419 | 74 |
| `inputs` | 664 | 83,666 | 4,323 | 90 |
| `sql` | 784 | 790,584 | 6,991 | 98 |
| `log` | 181 | 494,489 | 1,849 | 37 |
| `snapshot` | 241 | 221,451 | 34,722 | 92 |
| `schema` | 542 | 1,635,509 | 5,117 | 48 |
| `module` | 542 | 15,558 | 40,228 | 124 |

Most were still reaching new edges when they stopped. `module` has had the least.

Every target ran again at `a8dd1ed`, after most of the corrections, from its seeds alone. The machine was shared, at a load of 60 to 300. **None failed.**

| Target | Seconds | Inputs | Edges reached | Peak MB |
|---|---|---|---|---|
| `client_frames` | 962 | 27,276 | 26,596 | 131 |
| `server_frames` | 241 | 467,366 | 4,614 | 46 |
| `websocket` | 241 | 1,294,000 | 190 | 31 |
| `peer_messages` | 962 | 138,151 | 9,454 | 82 |
| `inputs` | 962 | 83,022 | 5,585 | 95 |
| `sql` | 241 | 332,411 | 11,201 | 100 |
| `log` | 241 | 680,253 | 3,466 | 43 |
| `snapshot` | 241 | 349,413 | 33,145 | 97 |
| `schema` | 241 | 1,579,940 | 6,409 | 50 |
| `module` | 963 | 16,543 | 36,634 | 130 |

One input of `module` took 12 s at that load, and 3.4 s when it was run again. We did not look into why.

## Findings

Each is now an ordinary test. The fuzzer found four, all of which need checksums that are right over
contents that are wrong: a bug in a writer could cause them, and a bad disk could not.

| Where | What | Now |
|---|---|---|
| Log | A frame numbered 2^64 - 1 overflowed at the next write | The log stops when it runs out of numbers |
| Log | After a segment with the highest number that recovery accepts, writes were flushed into one that it ignores | The same. Our first fix for the line above was such a threshold too |
| Log | A segment without a world's summary read well, and lost that world's entries once the one before was removed | Refused |
| Snapshot | A manifest's first and last keys of a shard were never compared with its rows. It loaded, and the next snapshot, patched on it, was wrong (and failed its own check) | Compared at every load and check |

Reading the code for where the fuzzer could not get found two worse ones. Both are quadratic, and a
mutation that makes one factor larger reaches no new edge, so nothing leads the search there.

- **A query's columns were not checked by the client.** A schema may not have a list of empty structs,
  but an answer could. One row of 15 KB took 877 MB to show as JSON.
- **A small module could take gigabytes to compile.** The compiler tracks each local along each branch:

  | Locals and branches | Module | Peak memory | Time |
  |---|---|---|---|
  | 1,000 of each | 19 KB | 71 MB | 0.4 s |
  | 1,990 | 38 KB | 178 MB | 1.6 s |
  | 3,000 | 57 KB | 321 MB | 2.1 s |

  The size limits allowed more than ten times the last. The product is now limited to 4 million in a
  function (the middle row), and 200 million in a module. Lanternfall's figures are 24,420 and 116,001.

## Not covered

- Peers' messages are only decoded. A peer that knows the secret and lies can stop a node.
- A snapshot takes as much memory as it decompresses to. That was once any amount, and is now at most 64 times
  its files ([proven-snapshots.md](proven-snapshots.md)).
- The compiler may have other quadratic cases, and a module within the limits can still be slow to
  compile. Only the owner can publish.
- HTTP itself is left to `hyper`, and the peers' handshake has no target.
