# B6501. `restore --all --replace` often fails while matches are being made

**Open.** **Found by** [the outside check of restores by record](../../runs/outside-check-of-restores-by-record.md), at ba42639a. It is what remains of a fault that d6c13e2b fixed in part.

**How it shows.** Players make two to five matches a second, and each expires after three seconds. The machine was heavily loaded, and the build was a debug one. The command failed in 6 runs of 10, in three ways:

| Runs | Error |
|---|---|
| 3 | `the cluster has a live world; run the restore again` |
| 2 | `worlds are being made as fast as they can be fenced; stop that, and run this again` |
| 1 | ``there is no world `arena--m0-12` with the nonce …; it may have been deleted`` |

The first two come after the worlds have been fenced, so players wait for nothing. The first took 13 or 14 s each time. Coins were counted after those three, and none was lost or doubled.

**Cause.** A fence stops a world, and nothing stops the making of others. The first error fits a match that is made between the last round of fences and the record. The request behind the third was not found.

**Meanwhile,** turn the templates off with `reprise world template NAME --off`, and let the matches end. Give `--at` a time from before that, or the templates come back turned off. This remedy was not tried.

**No fix was tried.** A fence on the directory, which refuses new worlds and expires none while it stands, would remove the rounds too.

**Test.** `operator-1/b6501_replace_all_amid_new_matches.py`.
