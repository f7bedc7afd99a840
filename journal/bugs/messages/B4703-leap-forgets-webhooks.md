# B4703. A step of the world's time made it forget its webhooks

**Open** in part. **Found by** the outside check of the core. Release 495c5681 has it too.

**How it showed.** Clocks that were five days slow were put right and accepted. The next webhook dropped the id of one that was 15 s old, whose retry then ran again.

**Cause.** An id's four days were counted in the world's time. [KN-7](KN-7-leap-ends-a-keys-day.md) was the same mistake for keys.

**Fix.** From revision 7 (`webhooks_outlast_leaps`) an id must also be 100 steps behind the present, where a step goes back to the latest delivery that is at least an hour older. A leap of any length is one step.
The deliveries' own times are all that this reads, so there is no new state, and a restore or an upgrade carries it.

**What is left.** Nothing in the log tells a leap from a lull. So a world goes by its time alone, as before, if it has 200,000 ids, or if they count against its quota and either take over a 64th of it or it is seven eighths full.
Without that, a game whose webhooks come in bursts could be refused for good: it would take no delivery, and so never age one. The first version waited until the world was far over its quota, which was too late ([B5306](B5306-old-webhooks-fill-the-quota.md)). The bug thus needs a leap in a world that is at one of those limits.
There are four steps to spare, and each further leap within the same four days can take an hour.

**Other ways,** not built. KN-7's sum of skipped time is kept only while receipts are retained, and a restore does not carry it. Moving every id's time at each gap would rewrite up to 200,000 entries in one input.

**Tests.** `messages::a_leap_of_the_worlds_time_leaves_a_webhook_its_four_days_and_little_more` fails without the fix. `a_world_that_webhooks_have_filled_in_one_burst_has_room_again_after_four_days` guards the exception. The simulator has no webhooks.

**Cost,** reasoned. A busy world keeps ids for 100 hours and not 96. One with long lulls keeps them longer, at about 300 bytes each and within those limits. A delivery makes up to 100 more lookups in a tree.
