# WEAK-14. A retry with a plain key runs again once its receipt has gone

**Fixed within the promised day.** Beyond it no fix exists, and the guarantees list that as a limit.

A plain key is any text, and a world may be sent any number of them. Its memory and disk are finite, so two different sets of used keys must in time leave it in the same state. Take a key that is in one set and not in the other. The world gives it one answer in both runs. If it runs, it has run twice in one. If it is refused, a new request has been refused for good in the other, and so in the end would every plain key, which the manual allows.

Keeping more, on disk or in a filter, moves that point and does not remove it. Only a key with an order can be refused by a bounded record, and [keys with dates](../../decisions/late-retries.md) are.

The ways in which a plain key was forgotten before its stated time are fixed: [a leap of the clocks](KN-7-leap-ends-a-keys-day.md) and [a token that is issued again](B2007-key-runs-twice-under-a-new-token.md). So is the last, from revision 8: an administrator who filled the day's room lost their oldest. Such a receipt now leaves a fingerprint of 12 bytes, and its retry gets `key_expired`. When those fill the room, that caller's new undated keys are refused ([the decision](../../decisions/keys-in-doubt.md)).
`late_retries::an_undated_key_that_the_room_cannot_hold_is_refused_for_the_rest_of_its_day` and the test after it were seen to fail without the fix.

**Other spellings.** A second reader found that a UUIDv7 in braces or after `urn:uuid:` counted as plain, against RUN-16. Both are now dated, which `idempotency_key::only_a_uuid_of_version_7_has_a_date` checks. The gateway logs the date, so no log changes its meaning. The cost is that such a key is refused if it is over a day old, as a bare one is. A key that an earlier release's node took first has no date on its receipt, and stays plain. So do 32 digits with no hyphens, since one digest in 64 looks like a UUIDv7.

`late_retries::a_plain_key_runs_once_however_late_it_is_retried` shows it.
