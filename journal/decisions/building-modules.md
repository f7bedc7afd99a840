# Building modules

## The problem

A module needs `std` for `wasm32-unknown-unknown`. Usually rustup adds it. The machine that Reprise
was first built on could not reach rustup's servers, only Debian's and crates.io, and a studio's build
machines can be as closed. `reprise publish`, the tests, the simulator and the benchmarks all need
modules, often several at once.

## Options

1. **`no_std` modules.** Even `core` must be built for the target, and users lose `HashMap` and many crates.
2. **Check in the `.wasm` files.** That does nothing for a studio's own module.
3. **`-Zbuild-std` with Debian's compiler, on every build.** It rebuilds `std` for each target
   folder, and its vendored dependencies would have to be merged with the module's.
4. **The same, once, kept as a sysroot.** Later builds are stable Cargo with `--sysroot`.

We built only the fourth. The first run of the builder's tests, which made the sysroot, took 31 s. It
is kept in the user's cache under the compiler's version, made under a file lock, and appears by a
rename. Where the toolchain has the target, none of this runs.

## The same bytes everywhere

A module's hash is part of a world's state hash, so a simulator seed replays on another checkout only
if that builds the same bytes. Panic messages hold source paths, and symbol names hold hashes of them.
We remap the first and strip the second, and ignore the caller's `RUSTFLAGS`. Five checkouts in
different folders, each with its own target folder, built `bank.wasm` with the same SHA-256. Another
compiler version gives other bytes.

The builder passes `--crate-type cdylib` and the profile itself. So a module's manifest has nothing
to get wrong, and natively it is a plain library: Clippy checks it, and clients share its row types.

## Not tried

That machine had Debian's packages already and no rustup server, so the steps that install things, here
and in `./x`, have been read but never run.

## One project's code, published as another's

Every new project's library is named `game`, and Cargo names a `cdylib` without a hash. With a shared
`CARGO_TARGET_DIR`, the second project overwrote `game.wasm`. Cargo still took the first for fresh, so
we read the wrong file and published it. Our own tests never had two projects.

Naming the library after the project is not enough. Two checkouts of one game have one name, and Cargo
tells packages apart by their paths within the workspace, so it also shares their fingerprints. A folder
for each package is safe, but this repository would compile the SDK once for each of its modules. So
each workspace has an output folder, and a member whose library's name is not unique has its own.
