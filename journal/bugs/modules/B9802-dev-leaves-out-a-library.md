# B9802. `reprise dev` silently leaves out a library crate's tables and reducers

**Fixed.** **Found by** the outside check of Rust modules at 2f4e801e.

**How it showed.** A game kept its bans and its shop in a second crate of its workspace, and had `pub use rules::*`. `reprise dev` published it with no warning, but without its `connect`, the reducer `buy` and the table `ware`.
A guest whom `connect` refuses played. Only the file whose table the main crate uses was there. That was so in every run. `dev --release` and `reprise build` have the whole game.

**The promise.** `docs/guide/modules.md`: "Tables and reducers can be in any file", and quick builds differ only in what calls cost. TIME-9, for the missing `connect`.
Nothing calls a migration function or an upgrade reducer either, so by the same cause `dev` would widen a column without converting it. That was not run.

**Cause.** Read, and borne out by the control. A declaration registers itself by a constructor that nothing refers to. `Profile::Quick` (`crates/builder/src/lib.rs`) has no LTO and an object file for each Rust module, and the linker takes from a library only the objects that are referred to.

**Fix.** The linker takes the whole of every library but the standard one. That needs `--whole-archive` in front of each, where the compiler has no stable flag to put it, so the builder's [wrapper](../../decisions/building-modules.md#a-wrapper-for-the-compiler-and-the-linker) adds it.

**What failed first.** One `--whole-archive` in front of everything. The new test passed, but the script did not: each library's metadata came along as a custom section, 90 MB in a quick build and 2 MB in a release build. The standard library is now left out, that section is stripped, and the test checks the size.

**Test.** `a_quick_build_has_the_declarations_of_a_library_that_nothing_calls`, in `builder/tests/libraries.rs`. The script no longer shows the bug.

**Cost.** The linker reads every object of a game's libraries, and drops what is unused as before.
