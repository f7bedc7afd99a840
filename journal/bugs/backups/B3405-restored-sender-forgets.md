# B3405. `restore --all` lost a message whose sender had been restored while its receiver's archive lagged

**Found by** the outside test of backups, restores and files.

**How it showed.** A shop paid a hub, and was deleted and restored. The cluster was lost before the hub's archive had the payment, and the hub never got it. If the shop had a new name, it came back under both.

**Cause.** A restored world's state does not say what its forebear had heard. And a deleted life was brought back although a world of the plan came from it.

**Fix.** Forebears that were deleted recently are replayed to where they were left, and compared. They never come back beside an open successor. If one is ahead of a peer, the command names it and takes `--accept-loss`.
`--life` takes the forebear in its successor's place, or `--except` does if that has another name. It is not taken unasked, since that would drop a whole life.

**Test.** `restore_sequels::a_sender_that_was_restored_since_its_receivers_archive_ends_loses_no_message_unnoticed`.

**Cost.** The lives of each restored world that can send or take messages are listed once more.
