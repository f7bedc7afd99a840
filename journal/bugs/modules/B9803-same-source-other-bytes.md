# B9803. The same source gives another module in another folder, so its upgrade reducer runs again

**Fixed.** **Found by** the outside check of Rust modules at 2f4e801e.

**How it showed.** A game used a crate that lay beside its folder, by `path = "../prices"`. Two checkouts of it gave modules with different hashes. Publishing the second after the first ran the upgrade reducer again, and its gift was paid twice.
That is what resuming a rollout from another machine or build folder does. In the control the crate lies inside the game's workspace: the bytes are equal, and the plan says that "the world already has this module".

**The promise.** TOOL-7: "The same source gives the same bytes". UPG-7, "The same command carries on from there", rests on it.

**Cause.** Cargo hashes the absolute path of a package outside the workspace into `-C metadata`. That goes into its symbols, by which the code is ordered, and into its types' ids. `--remap-path-prefix` does not reach it. An SDK that is named by a path in another checkout is such a package too.
Two kinds of path also reached panics' messages: that of a path dependency of a path dependency, and the `OUT_DIR` of code that a build script wrote.

**Fix.** The builder's [wrapper](../../decisions/building-modules.md#a-wrapper-for-the-compiler-and-the-linker) replaces that hash with the package's name, its version and its source's remapped path, and remaps each package's own folder and its `OUT_DIR`.

**What is left.** Another compiler gives other bytes, and so may a registry mirror with another name, or source that reads `env!("CARGO_MANIFEST_DIR")`. If Cargo has to put the compiler's arguments in a file, which takes hundreds of direct dependencies on Windows, that crate is passed over.

**Tests.** `crates_outside_the_workspace_build_to_the_same_bytes_in_any_folder` and `a_crates_symbols_do_not_depend_on_its_folder`, in `builder/tests/libraries.rs`. The script no longer shows the bug.

**Cost.** This release builds other bytes than the last, as any new SDK does. A panic in the SDK names `reprise-module/src`, where it named `reprise/sdk/module/src`.
