# B3306. `recover` says that a running voter does not answer, and has never asked it

**Open.** Found by the outside check of the changes to access.

**How it shows.** Node d joins while a is down. Then b and c lose their disks, so that only a reader, and d itself, list d. `recover --accept-loss` with the founders' URLs stops with "no answer from d", and says to start it or declare it lost. It is running. Nothing suggests adding it to `--url`.

**Cause.** `Cluster::reader_token` refuses a URL that no voter lists, and `recover::survey` drops that refusal's reason.

**Test.** In `tests/known-bugs/access-1`, `b3306_recover_skips_a_later_voter.py` showed it in 2 of 2 runs. With `control`, d joins before a goes down and `recover` succeeds. 495c5681 does not have it.

`recover` now says to add a running node to `--url`. It still does not tell such a node from a silent one.
