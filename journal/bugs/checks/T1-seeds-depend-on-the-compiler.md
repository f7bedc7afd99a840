# T1. A seed played differently when another compiler had built the modules

**How it showed.** `./x test` passed with Debian's compiler, and failed with rustup's wasm32 target: "seed 2516 fails even with no bug planted".

**Cause.** The simulator built its games' modules on each machine. Their sizes and their metered work steer a run.

**Fix.** The built modules are kept in `crates/sim/modules`, and are part of the binary. A test fails when the source of one of those games, or of the SDK, has changed since.

**Test.** `a_seed_plays_the_same_whatever_this_machines_compiler_makes_of_a_module`, in the cluster tests' `commands.rs`, and the simulator's `modules.rs`.

**Cost.** 750 KB in the repository and in the binary, and `./x sim-modules` after such a change. A change to `reprise-types` alone does not ask for it. The cluster tests still build every module afresh.
