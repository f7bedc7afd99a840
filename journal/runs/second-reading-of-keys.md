# A second reading of keys, steady time, exports and prepared statements

## What broke

**A UUIDv7 that lack of room had dropped ran again under another name,** if both names were in use. That had been argued to have no fix with finite memory, but a refusal needs none.
It is fixed ([the decision](../decisions/keys-in-doubt.md)), and the rows of tokens' first requests are gone. Both new scenarios failed first, and one fails if a page loses its date.

## What held

| Tried | Result |
|---|---|
| A rolling upgrade of three nodes from f116f0ee, while 199 webhooks and 199 keyed calls were each sent to two nodes. Then a second roll, and every one again | Each ran once. Another name got 409 for all 199. A restore matched the logged hashes. A run after the fix above, with 162 of each, ended alike |
| Four plain keys a second into a room of 4 MiB | The first refusal came at key 266,400, and names UUIDv7s and the quota. Scaled, that is 42 a second in the smallest room and 676 in the largest. It was not run at those sizes |
| That full world, restored | Every seventh shrunk key was tried, and all were refused |
| Who can be refused for lack of room | By reading, only an administrator with undated keys. Players, the directory and UUIDv7s are not |
| Batches from psycopg, in text and binary, and JDBC, and a statement of pg8000, prepared before `f32` became `f64` | No row was dropped, and 123456789.25 was stored whole. None was disconnected |
| An import that reads new plain exports by the old list of marks | Two generated round trips fail at once, so they can |

## Judgements

- **`'tis` in a file with no sign is still refused.** `Bob` above `'Ann` may be typed, or an export with one edit and no last column, or cells pasted from one. A mark in the header would miss the last, and a majority would miss the last two.
  Either would store `'Ann` silently. So a typed file or an earlier plain export with such text needs `--apostrophes keep`, which a new test shows to give what f116f0ee stored. The refusal now says which choice is for what.
- **The directory's call every ten minutes stays.** It is 144 calls a day in one log, and wakes no world. To log it only when a webhook comes would lose every lull in which the primary changed.
- **The rules on keys are still not in the simulator,** and have no planted bug. Its callers would need second tokens, and a far smaller room.

## Changed tests and promises

| Change | As strict? |
|---|---|
| RUN-16, OUT-6 | Stronger |
| B2007's, B3102's and KN-19's expected failures, and `retries` | Stricter: they now demand the refusal |
| Totals that continue a series | Reversed on purpose: `10, 20, 30` now needs `--no-totals`. `record.js` avoids it, and checks nothing by it |
| `generated_tables_come_back_unchanged` | Its successor has more types and formats |
| Which text is marked, and when `@marked` is written | They describe the new format, and another test reads the old |
| Parameters' types in `constants` and `prepared` | As exact, with two more cases |
| Webhooks' leaps | Stricter at revision 8. Revision 7's ageing by gaps had lost its scenario, though old logs replay by it. It has one again, which also crosses the rise |
| The scripts of B4805 and B5101 | One test on a real node has both |
| `a_token_of_a_new_name_is_refused_the_keys_that_lack_of_room_has_dropped` | Replaced. It refused a new name even another request. The new ones refuse the request that ran to every name, through a restore and after its day |
