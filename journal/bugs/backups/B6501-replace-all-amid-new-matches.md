# B6501. `restore --all --replace` often failed while matches were being made

**Fixed** in d09534ce and adfed684. **Found by** [the outside check of restores by record](../../runs/outside-check-of-restores-by-record.md), at ba42639a. It was what remained of a fault that d6c13e2b fixed in part.

**How it showed.** Players make two to five matches a second, and each expires after three seconds. The machine was heavily loaded, and the build was a debug one. The command failed in 6 runs of 10, in three ways:

| Runs | Error |
|---|---|
| 3 | `the cluster has a live world; run the restore again` |
| 2 | `worlds are being made as fast as they can be fenced; stop that, and run this again` |
| 1 | ``there is no world `arena--m0-12` with the nonce …; it may have been deleted`` |

The first two come after the worlds have been fenced, so players wait for nothing. The first took 13 or 14 s each time. Coins were counted after those three, and none was lost or doubled.

**Cause.** A fence stopped a template's play, but matches could still be made from it. And a restored match could expire while the command asked about it.

**Fix.** A fenced template makes no match, and the command passes over a match that has gone. At 885637fa the same load gave 12 passes in 12 runs, of which six counted the coins.

**Test.** `crates/cli/tests/cluster/restore_records.rs` tests the fenced template. `operator-1/b6501_replace_all_amid_new_matches.py`, which failed before the fix, tries both.
