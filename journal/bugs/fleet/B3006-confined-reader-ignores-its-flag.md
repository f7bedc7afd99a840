# B3006. `cluster reader --every-world` did nothing for a reader that was listed already

**Found by** the outside check of the fix to [B1804](B1804-reader-votes.md).

**How it showed.** The command succeeded, the node was ready, and it got no copy.

**Cause.** A confined reader is listed by that command, and not by the node. B1804's check was only in the node.

**Fix.** The command makes the same check. It may still be repeated without the flag, as after a rotation. The command alone decides such a reader's duty, and the node takes either flag.

**Test.** `identities::a_listed_reader_is_given_no_secrets_for_reading_every_world`.

**Cost.** None.
