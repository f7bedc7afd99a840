# B5306. The ids of webhooks that were weeks old filled a world's quota

**Found by** the outside check of fixes. It came of the fix of [B4703](B4703-leap-forgets-webhooks.md), and no release has it.

**How it showed.** A world with a quota of 1 MiB took 1,500 webhooks once a week. From the third week it refused some, and in the end all, though it had no rows to speak of.

**Cause.** A lull counted in full only once the world was an eighth over its quota. But a webhook's reducer fails at the quota, and a failed delivery is not remembered. So the world never got that far, and no id aged.

**Fix.** Ids are kept past four days only while they fit in the bytes that count against no quota, or take at most a 64th of a quota that is at most seven eighths full.
Otherwise each delivery, even one that fails, drops up to four that are due, as it did before B4703's fix. The oldest go first.

**Test.** `messages::the_ids_of_earlier_weeks_webhooks_do_not_pile_up_in_a_quota` fails without the fix. The simulator has no webhooks.

**Cost,** reasoned. B4703 is left in more worlds: those that are nearly full, and those with more ids than a 64th of the quota holds, at about 300 bytes each.
Old ids can still use the free 256 KiB, which they share with the outbox.
