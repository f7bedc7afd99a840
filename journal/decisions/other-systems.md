# A developer's laptop

## The problem

By reading, no module could be published on macOS, which refuses the compiler's bound on memory. On Windows the command did not build, since about 25 files used Unix's calls.
Neither system was at hand, nor Rust's standard library for either.

## The options

1. **Say "use WSL or a container".** It costs nothing, but a Unity developer could not even generate bindings.
2. **Write each call again with Windows's own.** That gives the most, but would be hundreds of unsafe lines that no compiler had seen.
3. **Give other systems code that also compiles on Linux.** This was chosen. The crate `os` has three levels: Linux, POSIX, and the standard library alone. One call, which sets a child's flags, is Windows's own.

The price is that Windows loses what only its own calls could give: bounds on the compiler, the time of a thread, a record of crashes, private files and a graceful stop. One lock covers its reads and writes at an offset.
None of that matters to `reprise dev`, and the manual says to keep no real data there. On Linux an action makes the same calls as before.

## What checks it

`./x nightly systems` copies the source, makes the conditions false that macOS does not meet, and follows the tutorial. It then does the same for Windows, with Unix's modules and `rustix` taken away.
A Cargo feature would have done that for one crate only, and missed the branches that the server keeps beside its reactor and its pinning. A quick test in `./x test` names any line that needs Unix and is under no `cfg`.

The first run as Windows hung: the node opened Linux's kernel log without the flag that keeps a read from waiting. That could not happen on Windows, but the function was wrong, and now says that there is no such device.

This proves that our branches compile and fit together. It proves nothing about those systems.

## What reading found

None of these could be shown on Linux, so each mend is untested.

| On | What would happen | Mend |
|---|---|---|
| Windows | A socket is reported ready again only after a call has been refused. We stopped at a short read, so every connection would stall | Go on until it refuses, there only |
| Windows | The nodes would inherit the pipe from which `dev` reads `cluster up`, which would never end | `dev` reads a file. A script that pipes `cluster up` would still wait |
| Windows | A folder cannot be locked or synced, and a shared lock on a log stops its writer | Lock a file in the folder, and shred nothing |
| Windows | `npm` is `npm.cmd`; canonical paths differ from Cargo's; the main stack is 1 MiB; reusing an address steals a live port | One line each |
| macOS | There is no hard limit on open files, and raising the soft one to match is refused, which leaves 256 | Ask for 10,240 |
