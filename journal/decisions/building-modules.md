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

## A wrapper for the compiler and the linker

Those five checkouts each held the SDK. A package outside the workspace gave other bytes in each folder ([B9803](../bugs/modules/B9803-same-source-other-bytes.md)),
and a quick build lost the declarations in a library's unreferenced objects ([B9802](../bugs/modules/B9802-dev-leaves-out-a-library.md)). Neither Cargo nor the compiler has a stable setting for either.

| Option | Why not |
|---|---|
| Refuse packages outside the workspace | Sharing a crate with the client is ordinary |
| Build in a made-up workspace, through a link to the packages' common folder | It loses the game's lock file, patches and configuration, misses absolute paths, and links need privileges on Windows |
| Link-time optimisation in quick builds | It optimises every library again at each edit |
| `-Zpre-link-arg` | It is unstable, and can only take all libraries whole. That was tried through the wrapper, and made a module of 90 MB |
| Have `reprise` itself be the wrapper | The builder is also a library in a project's tests, where there is no `reprise` |

Only the chosen one was built. The builder carries the source of a small program, compiles it once in each output folder, and names it as `RUSTC_WRAPPER` and as the linker.
That takes the native toolchain, which macros need already. A user's own `RUSTC_WRAPPER`, such as a cache, is no longer used for modules.
It has run only on Linux, with Debian's compiler. With rustup's it finds `rust-lld` on the path that the compiler gives its linker.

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
