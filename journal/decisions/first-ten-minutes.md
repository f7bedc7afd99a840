# From an empty folder to two tabs

## The problem

A module needed a path into this repository for its SDK, a cluster started by hand, and three variables in
the environment. What SpacetimeDB's users like most is that saving a file is all that they do.

## Where the SDK comes from

The crates are not on crates.io, and a binary may be far from the source that it was built from.

| Way | Against |
|---|---|
| A path to the repository, noted at build time | Breaks as soon as the binary is copied |
| Unpacked in the user's cache | An absolute path in `Cargo.toml`, which is wrong for the next person on the team |
| Unpacked in the project, and committed | Goes stale when the binary is upgraded |
| **Unpacked in `.reprise/`, ignored by Git, and put right by every build** | After a fresh clone, `cargo test` works only once `reprise` has built the module |

We later changed our minds. A fresh clone failed `cargo check`, and so did every editor and CI job, which
is worse than a stale copy. The folder is now committed and is still put right by every build, so an
upgrade of the binary shows as a change to commit.

The build script follows the manifests from `reprise-module` and `reprise-testing`, so the list of crates
cannot go stale. The project also gets this repository's lock file, and so versions that were tested.

## Smaller choices

- **`dev` polls for saves,** every 150 ms. A module is a few dozen files, and editors that save by renaming
  need no special case.
- **`dev` runs three nodes, and publishes as production does.** It refuses a save that would destroy data,
  so a forgotten `#[was]` is met on the developer's machine.
- **Commands find the running project** through a file that exists only while `dev` does. It is ignored if
  the user names any URL or token, so a folder cannot send someone's real token elsewhere.

## The tutorial is the test

The test reads the page: it runs the `sh` blocks, applies the `diff` blocks, and looks for the `text` blocks
in what was printed. Its first run found that the starter page hid the error that the tutorial promised after
a rename. We had listened for a lost view, and the client reports it by closing.

Most of the test's time, and of a newcomer's, is `cargo test` compiling Wasmtime once. So that step comes last.

## A player who vanished after a reload

The tutorial's test failed once in four runs on a busy machine: after a reload, a tab never showed its own
player. The template kept a flag, `is_here`. A reloaded tab opens a new session, and the old one is given up
five seconds later, so its `disconnect` cleared the flag of a player who was there. The test usually reloaded
again, or had finished, before it could notice. The template now counts connections.
