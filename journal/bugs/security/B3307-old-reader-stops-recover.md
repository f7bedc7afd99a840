# B3307. During an upgrade, an old reader stopped `recover` with the wrong advice

**Found by** the outside check of the changes to access.

**How it showed.** The voters were upgraded, and a reader still ran 495c5681. `recover` said that it did not answer, and to start it or declare it lost.

**Cause.** The old reader answers 401 to a reader's token, and the survey dropped the reason.

**Fix.** As in [B3306](B3306-recover-skips-a-later-voter.md), the survey keeps each failure. `recover` says that the node is running, quotes its refusal, and suggests upgrading it.

**Test.** `security::readers::recover_does_not_take_a_reader_that_refuses_its_token_for_lost`. A relay spoils the token, in place of an old binary.

**Cost.** `recover` still stops, and `node accept-clocks` does not reach that reader, until it is upgraded or named in `--url`.
