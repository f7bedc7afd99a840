# B3107. More matches could be in play than `--max-matches`, after an outage of the archive

**Open** in part. **Found by** the outside test of keys, messages and matches. It came from [B309's fix](B309-expiry-without-an-archive.md).

**How it showed.** Under a limit of one, three matches were made while the archive was down. All were then entered, and stayed in play.

**Cause.** A match that waits for the archive makes way for another. It took its place back when it was used, and nothing checked that the place was free.

**Fix.** Entering an overdue match needs room, as making one does. Otherwise a request for it, a request to it and a hello are all told `throttled`, and are no use of it. A player can still enter whenever they could have made the match anew, so B309 does not return.

**Still open.** Each gateway judges by its own directory. Several overdue matches can take one free place, in the seconds before the directory hears that the first is in use. Only the primary knows that a match is due, so after a restart each counts again (B3705). A message, a webhook, a publish or an import also brings a match back, and `b4404_upkeep_and_an_overdue_match.py import` shows the last. Closing the first gap needs the directory to grant the place before a hello is let in, which was not built.

**Other ways,** not built. An overdue match could log its end once another has taken its place. Its key would then be useless until the archive returned, which was half of B309.

**Test.** `matches::a_match_can_be_made_in_place_of_one_that_is_due_while_the_archive_is_down`.

**Cost.** One look-up in the directory for each request and hello.
