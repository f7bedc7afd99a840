# B9807. With Cargo's `build-dir` shared, a publish sends another checkout's module

**Found by** the outside check of Rust modules at 2f4e801e.

**How it showed.** `CARGO_BUILD_BUILD_DIR` named one folder. Two checkouts of a game differed in a price, and the unreleased one was built first.
`reprise publish` of the released one then succeeded, and the world ran the unreleased code, in 3 runs of 3. In the control the checkouts share `CARGO_TARGET_DIR` instead, and the world is right.

It takes Cargo 1.91 or later, a `build.build-dir` without `{workspace-path-hash}`, one package name, and sources that are older than the other checkout's build. A rollback from a second checkout is such a case.

**The promise.** TOOL-7, and `docs/guide/modules.md`: the command "builds the folder and publishes it".

**Cause.** Read, and borne out by the control. Cargo tells packages apart only by their paths within their workspaces, so it takes the other checkout's build for fresh. The builder knows that, and gives each workspace its own `--target-dir` (`crates/builder/src/package.rs`).
But `build-dir` moves the fingerprints and the linked file out of that folder.

**Fix.** The builder sets `build-dir` to its own folder too.

**Test.** `two_checkouts_that_share_cargos_build_folder_each_get_their_own_module`, in `builder/tests/build.rs`.

**Cost.** Such checkouts no longer share the build of their modules' dependencies.
