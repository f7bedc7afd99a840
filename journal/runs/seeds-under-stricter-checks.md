# Seeds under the stricter checks

These ran while the excuses of [KN-66](../bugs/checks/KN-66-any-refusal-passed.md) and [KN-67](../bugs/checks/KN-67-any-wait-passed.md) were being removed, so each row has other code.
None showed a lost or doubled write. They are too few to say how often a seed now fails.

| Seeds | Failed | Why |
|---|---|---|
| 920,000,000..920,001,800 | 20 | 18 by the first check on lives. 920000433 and 920000951 rightly waited for a third node, a rule that the simulator lacked (KN-67) |
| 920,000,000..920,001,000 | 4 | Three by the new check on calls, and one by that on what a refusal blames (KN-66) |
| 0..400 | 2 | 213 by the last of those. In 321 a match's rows did not fit, a new refusal that the check had yet to learn |
| 0..400, and later 0..300 | 0 | |
| 920,001,000..920,002,500 | 2 | 920001180 by the second check on lives. In 920001617 `node lost` was refused as too early, which the new check on orders did not allow for |
| 920,010,000..920,011,500 | 0 | This had every mend but the next |

Seed 14 of `trading_primaries_cannot_talk` also failed by the check on calls. It took the world's refusal of a key's date for the gateway's, since the call was unfit too.

Seed 200 was the product's fault: [B1104](../bugs/replication/B1104-young-directory-starts-its-clock-again.md).

## Older seeds

Their builds were not run again. Each verdict rests on what [the earlier](two-hundred-thousand-seeds.md) [records](simulator-bugs.md) say of its trace, and on a scenario where one is named.

| Seeds | At fault | Now |
|---|---|---|
| 7720169 | The product | [B1105](../bugs/storage/B1105-bad-sector-in-the-padding.md) |
| 40055724 | The product | B1104 |
| 40074377 | Probably the product: a joiner that has moved cannot be dialled by a primary that it has never heard of | `joiner_moves_as_the_directory_does` passes |
| 40056769 | Not known | Two scenarios of its story passed, of which `directory_is_disputed_on_two_seats` is kept |
| 40008610 | The check wanted a busy world's copies at one position at one instant | Each must reach where the world was once all had revived, with the replay's hashes |
| 40015126, 40044919 | The check wanted progress of one machine | `one_machine_is_left` |
| 40057215 | The check wanted two machines to settle a dispute | `last_two_machines_differ`. Other worlds must still serve |
| 40030031 | The operator never moved aside a folder of another founding | `image_holds_a_void_founding` |
| 40059178 | The check did not let an archive's time-out explain a failed loan | It does, in a run whose archive has outages. No scenario |
| 40003272, 770001938 | The check left a glitch out of its count of wrong calendars | What one calendar read during a glitch may step a world, by a minute at most. No scenario |

**Two causes are not mended, and may fail a long sweep.**

- With tiny pieces and slow jobs, a snapshot can take longer than the 20 s that recovery is given (734158, 40009914, 40013740).
- A client whose session has expired, and whose view is then lost, gives out held verdicts while the empty view is at an earlier position (40089957).

## Planted bugs

One run caught 115 of 116, none later than its 309th seed. `messages-run-again` was stopped uncaught after 19 minutes of processor time in its scenario. Storms catch it in the third seed, so it is now hunted there.

An [earlier run](nightly-before-the-release.md) had missed two (KN-61). `grow-past-a-cap` is now caught in 37 seeds, and `archive-leaves-gap-open` in the first of a new scenario, `archive_outage_leaves_a_gap`.
