# PORT-1. The node did not compile for macOS or Windows

**Found by** `./x nightly systems`, at b27bd50b.

**How it showed.** The build stopped at `CLIENT_UNSENT_BYTES`.

**Cause.** That limit existed only on Linux, where it sets an option of a socket. The fix that keeps a large change once for all its watchers began to use it everywhere.

**Fix.** It exists on every system.

**Test.** `./x nightly systems`, which now passes for both. CI does not build that way.

**Cost.** None.
