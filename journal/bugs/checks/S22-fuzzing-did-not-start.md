# S22. `./x fuzz` panicked before it fuzzed anything, and then raised a false alarm

**How it showed.** Its first step, which makes each target's first inputs, panicked in the `snapshot` target. With that mended, `peer_messages` failed within minutes,
for no fault of the node.

**The cause.** The `snapshot` target has its own copy of the manifest's layout, which was of version 1 when the format had reached 4. `./x test` only linted the targets, so nothing
noticed. And the targets' rig takes any report of an error for a bug, but a peer's greeting may say that this node's disk has been declared lost, and the node is right to report that.

**The fix.** The copy is of version 4. The rig allows that one report in `peer_messages`, and in no other target.

**The test.** `./x test` now runs that first step (`check_fuzz_seeds`), which puts real snapshots through the target, and a greeting that declares the node lost through `peer_messages`.
It panics with either half of the fix undone.

**What it cost.** `./x test` builds the targets once more, unoptimised, beside its other builds.
