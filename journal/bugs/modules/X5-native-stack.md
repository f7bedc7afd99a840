# X5. A module of 3 KB overflowed the native stack, and one call stopped all three copies

**How it showed.** A recursive function that only copied locals under conditions ended in `call stack exhausted`, a fault of the host, before it was `TooDeep`.

**Cause.** A frame's weight gave nothing for copying a local. But where paths join, each local that differs becomes a new value, which may get a slot of its own.

**Fix.** The rewriting pass finds the locals that are set inside each join and live after it, and weighs a slot for each (`rewrite/joins.rs`). That goes by
the WebAssembly alone, so every copy and every processor finds the same. A mask in the panel makes it count from revision 5, for modules that are
already published too, and such a call is now `TooDeep`. A module that the count cannot hold, since one frame would be over 384 KiB or it is too deep
while it is prepared, is refused when it is offered. Migration functions must always give the same answer, so a conversion begins again when the revision rises.

That was not enough. The compiler also computes a pure value again in each branch that wants it, and makes new values of locals at the start of a loop
that does not set them. Modules of 5 KB stopped a world in either way. No count can foresee a compiler, so `native_frames.rs` now reads each frame's real
size from the stack check that begins its machine code, and an offered module is refused if any is over its weight. The bundled modules come to a third at most.

A module that is already in a log cannot be refused, since a frame's real size may decide no outcome, and only x86-64 code is read. So a call that runs
out of the native stack is undone and run again on one of 256 MiB (`deep.rs`), until our own count stops it. That holds on every processor and under every
revision, and changes no outcome: such a call had none.

**Left.** A module whose frames come to over 340 times their weight would still stop its world's copies, which then say why. The node and its other worlds live.
We know of no such module that compiles within the bounds, but have no proof that there is none.

A later try scaled up the function that computes pure values again, to 20 values in 1,000 branches, 60 in 300, 150 in 60 and in 150, 400 in 20, 900 in 10, and 8 in 3,000. Each was loaded as from a log,
and ended as `TooDeep` under the first revision and the newest. All but the last were refused when they were offered.

**Tests.** `cluster/tenants/modules.rs`; `sandbox/tests/sandbox/runaways.rs`, on the least stack that a thread may have; the conversion in `world/tests/scenarios/bulk.rs`.

**Cost.** The frames of the bundled modules weigh 17% more in all, and the heaviest 31%, so they recurse less deeply. A function with joins has one more load as it begins.
A second attempt links the module again, and holds the stack that it uses until it ends. The sandbox depends on `stacker`.
