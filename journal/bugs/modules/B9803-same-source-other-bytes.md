# B9803. The same source gives another module in another folder, so its upgrade reducer runs again

**Open.** **Found by** the outside check of Rust modules at 2f4e801e.

**How it showed.** A game used a crate that lay beside its folder, by `path = "../prices"`. Two checkouts of it gave modules with different hashes. Publishing the second after the first ran the upgrade reducer again, and its gift was paid twice.
That is what resuming a rollout from another machine or build folder does. In the control the crate lies inside the game's workspace: the bytes are equal, and the plan says that "the world already has this module".

**The promise.** TOOL-7: "The same source gives the same bytes". UPG-7, "The same command carries on from there", rests on it.

**Cause.** Not traced. Cargo hashes the absolute path of a package outside the workspace into its symbols, which may order the code differently, and `--remap-path-prefix` does not reach that.
There is a second cause. `Package::read` (`crates/builder/src/package.rs`) remaps only the game's direct dependencies, so with a path dependency of a path dependency, the module had that crate's absolute path in a panic's message.

**No fix was tried.** Build through a path that is the same everywhere, or refuse a package outside the workspace. The SDK is such a package too if it is named by a path in another checkout, which was not varied.

**Test.** `modules-6/b9803_same_source_other_bytes.py` is expected to show it. It builds three times from nothing.
