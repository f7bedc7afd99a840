# Something to install

## The problem

A studio needed Rust, a checkout and 45 minutes of processor time to get a binary of 284 MB, even to write its rules in TypeScript.
The aim was five minutes from an installed package to two tabs.

## The result

With a release build without LTO, on a machine whose 32 cores had a load of about 100:

| | |
|---|---|
| The stripped binary | 57 MB |
| The archive, the `.deb` and the command's npm package | 22 MB each |
| From `npm install --global`, with an empty npm cache, to `ready at` | 15 s |
| Packaging, installing and following the whole tutorial in Chromium | 22 to 30 s for each of the three, at a load of about 30 |
| The eight tests of packages, four at a time | 75 s |
| Building each of the 13 crates from its package | About four minutes, so `./x package` does it and `./x test` does not |

The tests hide Rust by the path, but cannot hide the checkout. So `strace` watched `sim`, `generate`, `test` and `dev` once, and none opened a file of it.

## The choices

- **One script packages any binary.** The tests give it the one that they have already built, and `./x package` the release. So the script that is tested is the one that ships.
- **The npm package's command is the binary itself.** The usual wrapper in JavaScript, with a package for each system, adds Node's start to every command and must pass on signals.
  It is worth that once there is a second system's binary.
- **`generate` still writes the client,** so a page needs no build and the two always match. With a package that would be a second copy, whose types clash with the first. Hence `--use-package`.
  Guessing from `node_modules` was rejected, since a page with no bundler cannot import a package even if the project has it.
- **The hooks count their queries.** The client knows a query by its text, so without a count one component's leaving would empty another's rows. Leaving waits for a microtask, and so does
  connecting: React's strict mode mounts everything twice, which would reload each query and bring a second guest.
- **NuGet gets a DLL, and Unity the source.** A package of source would give each project of a solution its own types. The DLL is built against the copy of .NET Standard inside the SDK, so it needs no feed.
- **The tutorial has both languages on one page.** A second page would have repeated its prose.
- **The package is still `reprise-cli`.** `cargo install --git` with no name works only if one package has a binary, and five do. The manual gives the whole command.

## What failed

A module whose SDK came from Git did not build on Debian, where the builder used Debian's Cargo: that links a libgit2 which is older than it expects, and cannot clone.
Telling it to fetch with the `git` command moved the failure to the checkout. The builder now uses the user's Cargo with Debian's compiler.

## A second reading

`./x package` took 13 minutes from nothing on a crowded machine, and 54 of processor time. The guided binary is 57 MB, and 22 MB packed. From npm, in folders with spaces and accents, it followed the tutorial's commands.
The eight tests take about 340 s of processor time beside their nodes', and the longest took 122 s. `cargo install` does not go through `./x`, so no profile guides it, and the manual now says so.

## What was never run

No container engine or Kubernetes was at hand. The manifests pass `kubectl kustomize` and the strict schemas of 1.37. Three nodes were founded from the pods' file on loopback, with its paths and addresses changed
and its issuer removed, and answered the probes as the manifests expect. The `.deb` was installed into a folder and removed, but its unit was not started. Unity was never opened.
