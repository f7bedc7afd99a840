# N65. A copy that had fetched a snapshot could chase its primary for ever

**How it showed.** In seed 6004588 a voter fetched one snapshot after another for 20 s, and never got an entry. So the world had only two copies that kept up.

**Cause.** Once a copy had started its log again from a snapshot, it said nothing until the primary next told it where the log began. That is one `peer_retry` later. In this seed the primary
trimmed at least that often, so it had always trimmed past the snapshot by then. A peer that lends a snapshot keeps the log after it, but the lender was the other replica.

**Fix.** The copy keeps the primary's last word, and answers it as soon as it has the snapshot. That is just what it would do if the message were repeated, and it does so only if it still follows that primary in that epoch.

As first written, the answer skipped a test that a repeated message would meet. A learner that followed a lone founder which had been put back, and fetched the real world's snapshot,
went back to that founder and acknowledged the snapshot to it. It now does not.

The answer skips the test for a rival growth too, which does no harm. It names the growth that the snapshot has given the copy, so the primary stops and counts nothing
(`a_primary_does_not_count_a_snapshot_that_has_given_a_copy_another_history`). That such a snapshot could be fetched at all was [N85](N85-snapshot-of-another-history.md).

**The rest of it.** A copy also had to fetch again if the primary trimmed while the snapshot was on its way, and it asked the other replica each time. With a slow disk it never caught up.
It now asks the primary first once that has happened, since a lender keeps the log after its snapshot. The scenario `primary_trims_during_each_transfer` shows it.

**Test.** `a_copy_that_has_fetched_a_snapshot_does_not_wait_to_be_asked_again`, in `replication/tests/scenarios/logs.rs`, the two after it,
and `a_learner_that_fetches_the_worlds_snapshot_does_not_acknowledge_it_to_the_founder`, in `growth.rs`.

**Cost.** One transfer can still fall short. The primary then sends the second, and its log grows meanwhile.
