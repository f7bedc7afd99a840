# B4703. A step of the world's time made it forget its webhooks

**Found by** the outside check of the core. Release 495c5681 has it too.

**How it showed.** Clocks that were five days slow were put right and accepted. The next webhook dropped the id of one that was 15 s old, whose retry then ran again.

**Cause.** An id's four days were counted in the world's time. [KN-7](KN-7-leap-ends-a-keys-day.md) was the same mistake for keys.

**First fix.** From revision 7 (`webhooks_outlast_leaps`) an id must also be 100 steps behind the present, where a step goes back to the latest delivery that is at least an hour older. A leap of any length is one step.
The deliveries' own times are all that this reads, so there is no new state, and a restore or an upgrade carries it.

**What that left.** Nothing in the log tells a leap from a lull. So a world goes by its time alone, as before, if it has 200,000 ids, or if they count against its quota and either take over a 64th of it or it is seven eighths full.
Without that, a game whose webhooks come in bursts could be refused for good: it would take no delivery, and so never age one. The first version waited until the world was far over its quota, which was too late ([B5306](B5306-old-webhooks-fill-the-quota.md)). The bug thus needs a leap in a world that is at one of those limits.
There are four steps to spare, and each further leap within the same four days can take an hour.

**Other ways,** not built. KN-7's sum of skipped time is kept only while receipts are retained, and a restore does not carry it. Moving every id's time at each gap would rewrite up to 200,000 entries in one input.

**Fix.** From revision 8 an id ages by [the cluster's steady time](../../decisions/steady-time.md), in which a lull counts and a leap does not. The steps and their exceptions remain only to replay logs of revision 7.

**Tests.** In `messages.rs`, `leaps_of_the_worlds_time_take_nothing_from_a_webhooks_four_days_even_in_a_full_world` and `a_restore_begins_a_webhooks_days_again_in_the_steady_time_of_its_own_cluster` were seen to fail without it.
The tests of a burst and of weekly bursts still guard against [B5306](B5306-old-webhooks-fill-the-quota.md). The simulator has no webhooks, but checks that steady time never gains on its own.

**Cost.** The decision has it.
