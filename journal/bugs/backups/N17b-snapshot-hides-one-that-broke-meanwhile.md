# N17b. A new snapshot could hide that the one before it had just lost its pieces

**Found by** one run of `archive_losses::an_archive_that_loses_the_pieces_of_its_snapshot_raises_the_alarm_and_gets_them_again`, on a very busy machine.

**How it showed.** The archive's packs were removed, and no alarm rang in two minutes. Other runs passed.

**Cause.** An upload checked the snapshot before it only when it was planned. If the pieces went after that, and the new snapshot shared none of them,
it became the newest, and no survey had yet begun from the broken one. That was found by reading. The failed run's logs were too short to confirm it.

**Fix.** An upload checks the one before it again once it has written its own manifest, as it does for the other losses of [N17](N17-snapshot-hides-lost-files.md).

**Second reading.** A later snapshot never sends the piece that has an earlier one's header, so it cannot mend that one unnoticed. One race was left: a primary that was deposed during the upload's last step
dropped what it had found before the alarm was reviewed. It now keeps that for an interval. This too was found by reading, and no test stages it.

**Test.** `a_whole_snapshot_does_not_hide_that_the_one_before_it_broke_while_it_was_being_sent`, in `archive/tests/upload.rs`.

**Cost.** Two listings and a manifest's read for each archived snapshot.
