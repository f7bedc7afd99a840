# B9202. One lost log file let a restore undo a payment that the receiver kept

**Found by** the review of the design at 2f4e801e, which then showed it on real nodes.

**How it showed.** Ember paid frost and slept. Its last log file was lost, and then the cluster. A restore of ember to before the payment exited with 0, and frost kept a coin that ember had never sent.

**Cause.** [B8308](B8308-restore-settles-before-a-gap.md)'s. The log that the restore undid ran out with no error, so it seemed to have dealt with no one.

**Fix.** B8308's. The restore now says that it cannot tell whom the world has dealt with, and takes `--accept-loss`.

**Test.** `such_a_log_may_have_dealt_with_anyone`, in `past/tests/stories/restores/unreadable.rs`.

**Cost.** None beyond B8308's.
