# B3307. During an upgrade, an old reader stops `recover` with the wrong advice

**Open.** Found by the outside check of the changes to access.

**How it shows.** The voters are upgraded, and a reader still runs 495c5681. `recover` and `node accept-clocks` say that it does not answer, and `recover` says to start it or declare it lost. KN-24 records the refusal as a cost. The message, the changelog and recovery.md do not, and security.md warns against the remedy of naming a confined reader in `--url`.

**Cause.** The old reader answers 401 to a reader's token, and `recover::survey` drops the reason.

**Test.** In `tests/known-bugs/access-1`, `reader_stops_recover.py old` showed it in 2 of 2 runs, with `$REPRISE_OLD` naming 495c5681. With `control`, all nodes are new and `recover` succeeds. A cluster that is all 495c5681 does not have it.

`recover` now says to add a running node to `--url`. It still does not tell such a node from a silent one.
