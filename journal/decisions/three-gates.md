# Three gates: check, test and nightly

## The problem

`./x test` was the only gate, and took 30 minutes on 32 cores. It built six ways and then ran everything in turn. Its 597 tests on real nodes ran eight at a time.

## What we measured

The machine was shared, at a load of 50 to 250, so we went by processor time. Nodes detach from the test that starts them, so a wrapper made itself their subreaper and summed what they used.

| | Processor time | Time on the clock, summed |
|---|---|---|
| The 597 tests on real nodes | 4,690 s | 7,450 s |
| The median one | 5 s | |
| The costliest: the tutorial, 8,000 deleted worlds, two new projects | 295, 180, 132 and 90 s | 131, 205, 218 and 145 s |

So a cluster uses 0.6 of a core, and was given four. Eight at a time, the waits alone are 15 minutes. With 22 at a time all passed in 7 minutes, at a load of 150.
We had expected to move several hundred of these tests to the nightly run, and moved one. We changed no sleep: the long ones wait out a time-out of the product's, and cost a slot and no core.

| Change | What it gains by itself, from those figures |
|---|---|
| A cluster for each core | 930 s of waiting becomes 230 s |
| The longest tests start first | The tutorial began last, and ran alone for over a minute |
| Modules are built once, before the tests | Under nextest each test would ask Cargo for its module, one at a time under a lock |
| The five short fault tests run among the others | Their 130 s were in series |
| No release build, and no optimised build for the planted bugs | Two of the six builds, the hunts, and up to eight minutes of known bugs |

From a fresh clone, the whole of `./x test` took 20.5 minutes at a load of 90 to 250, under `nice`: 8.9 to build, 2.2 for modules and lints, and 9.3 for 1,753 tests.
It used 8,040 s of processor time, apart from the nodes' 4,000 or so. That is 6.3 minutes of 32 cores. Allowing for the ends of the stages we expect 9 or 10 minutes on an idle machine, **and have not measured it**.
A machine without `cargo-deny` spends 300 s more of processor time on that, beside the build.

## Where each check went

| Check in the old `./x test` | Now |
|---|---|
| rustfmt, Clippy | `check` and `test` |
| Prettier, `tsc`, the bundle | `test`, and `check` if such a file has changed |
| The fuzz targets' format and lints | `test` |
| Writing the fuzz targets' seeds | `nightly fuzz`, whose first step it is |
| The known bugs' manifest | `test` |
| Unit tests, scenarios, doc tests, the model's smaller searches | `test`, and `check` for the packages that changed, without the doc tests and the model |
| Tests on real nodes | `test` |
| `deleted_worlds_do_not_pile_up_in_memory_whether_or_not_a_node_restarts` | `nightly slow` |
| Seeds 0 to 200, and 25 rare paths | `test`, with 300 seeds and 28 paths. It now goes on to 2,000 seeds before it calls a path missing |
| 60 seeds with calls that have no key | A third of all seeds, the same two paths, and a scenario |
| `failed-seeds.txt` | [Scenarios](failed-seeds-become-scenarios.md) in `test`, and 20,000 fresh seeds in `nightly seeds` |
| Each scenario under 4 seeds | `test`, and under 40 in `nightly seeds` |
| The test that two restores are begun again | Those scenarios' own `reaching`, under the same seeds |
| The same trace from two builds | `nightly seeds` |
| The planted bugs | `nightly planted` |
| Five short fault tests | `test`, with the same arguments, in `chaos/tests/cluster.rs`. Longer ones are in `nightly chaos` |
| The known bugs' scripts, for eight minutes | `nightly known-bugs`, with no limit |
| New: `cargo deny`, ShellCheck, Ruff | `test`, and the advisories in `nightly` |
| New: the whole model, fuzzing | `nightly` |

## `./x check`

It takes 32 s with nothing to build, and 112 s after a change to `world`, both at a load of 70. Choosing packages with `-p` changes the features of third-party crates and builds them again,
so it always says `--workspace`, and chooses targets and tests. Four of `replication`'s scenarios search random histories for 25 to 57 s each, and run only when that crate has changed.

A process for each test has a cost. `world`'s scenarios take 58 s of processor time under nextest and 21 s in one process, since each compiles its module again. We kept one runner all the same.

## Can a failure hide?

We put stubs in place of every program that `./x test` and `./x nightly` run, and made each of their 42 commands fail in turn. Each failed the whole, apart from the probes of whether a tool is installed.
One check could pass without checking: the advisories, when their database was out of reach. `./x test` no longer asks for it, and `./x nightly advisories` fails without it.
The tests also ran `git` and `kill`, which nothing installed, and nextest was installed at its newest release, whatever Rust that needs.
Installing SeaweedFS aborted in 2 of 5 tries, after its work was done, as Python shut down under Rattler's threads. That script now exits without shutting down.

## What was not done

- The advisory database could not be reached, so the two exceptions in `deny.toml` have never been tried against it, and it may name other crates.
- `site` is on hyper, and is still a crate. The demo uses it too, and cannot depend on the CLI's binary.
- Fuzzing now uses the product's own compiler, with `RUSTC_BOOTSTRAP`, where it wanted a nightly one. Only the sanitizer was tried that way, on an empty program.
