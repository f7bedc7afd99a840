# B9802. `reprise dev` silently leaves out a library crate's tables and reducers

**Open.** **Found by** the outside check of Rust modules at 2f4e801e.

**How it showed.** A game kept its bans and its shop in a second crate of its workspace, and had `pub use rules::*`. `reprise dev` published it with no warning, but without its `connect`, the reducer `buy` and the table `ware`.
A guest whom `connect` refuses played. Only the file whose table the main crate uses was there. That was so in every run. `dev --release` and `reprise build` have the whole game.

**The promise.** `docs/guide/modules.md`: "Tables and reducers can be in any file", and quick builds differ only in what calls cost. TIME-9, for the missing `connect`.
Nothing calls a migration function or an upgrade reducer either, so by the same cause `dev` would widen a column without converting it. That was not run.

**Cause.** Read, and borne out by the control. A declaration registers itself by a constructor that nothing refers to. `Profile::Quick` (`crates/builder/src/lib.rs`) has no LTO and an object file for each Rust module, and the linker takes from a library only the objects that are referred to.

**No fix was tried.** Have the linker take the whole of each library that depends on the SDK.

**Test.** `modules-6/b9802_dev_leaves_out_a_library.py` is expected to show it.
