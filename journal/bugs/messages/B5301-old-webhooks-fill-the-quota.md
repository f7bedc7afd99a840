# B5301. The ids of old webhooks fill a quota, and the world then refuses webhooks for good

**Open.** **Found by** the outside check of the fixes to matches, webhooks and clients at d514e858. [B4703](B4703-leap-forgets-webhooks.md)'s fix caused it, and dae2a5ad does not have it.

**How it shows.** A world with a quota of 1 MiB takes 1,500 webhooks once a week, and deletes their rows after each burst. Some are refused in the third week, and all from the seventh. Any call that adds rows meets the same full quota. Only a larger quota helps.

**Cause.** `take_webhook` in `world/src/game/outside.rs` counts lulls only once the world is an eighth over its quota. But a reducer fails at the quota, and a failed delivery is not remembered. So the world never gets there, and no id ages.

**No fix was finished in time.** The finder suggests counting lulls as soon as the ids take a small share of the quota.

**Test.** `core-4/b5301_old_webhooks_fill_the_quota.py` in `tests/known-bugs` is expected to show it.
