# FUZZ-1. `./x fuzz` could not start

**Found by** `./x nightly fuzz`, at b27bd50b.

**How it showed.** Making the first inputs ended with "the world has stopped serving".

**Cause.** The fuzzer's nodes began with a founding and an empty log. Since [B203's fix](../replication/B203-empty-founders-found-again.md), only a founder that was there for `cluster init` may stand with an empty log, so none did. CI only lints the fuzz targets.

**Fix.** They begin as such founders.

**Test.** `./x fuzz`, whose first step failed without the fix.

**Cost.** None.
