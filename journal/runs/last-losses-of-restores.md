# The last losses of restores, and the limits that were said to have no fix

A reader who wrote none of the code took the README's losses and wrong answers at 94ea0e5d, and tried to reproduce or refute each.
**A tenant could make `restore --all` drop other tenants' worlds in silence.** That is fixed, as are two limits that had a fix after all, and two faults that fresh histories found.
The machine's 32 cores were shared, at loads of 140 to 300, so nothing here is a timing.

## A lying tenant

[A reading](second-reading-of-restores-in-nodes.md#what-is-left) had found the first and the last of these. A token that may write can send any record that names only its own worlds. It learns another world's nonce by exchanging a message with it.

| The lie | What it did | Now |
|---|---|---|
| "My deleted world had heard position 2^40 of `east`" | The directory went back to before that record, however old. On real nodes `restore --all` exited with 0, without a world that was made later | The directory may go back as far as a member, and 30 s more for clocks. Beyond that the command fails. `--accept-loss` passes over the rows that are so old, and no others |
| A row that gives another's deleted life one of the tenant's names, with final receipts | The directory gave senders the forged receipts | Receipts that a record brought speak only for the name in the life's row |
| The same row, with its line undone | The owner's restore of a peer skipped that world's log, and would have doubled a crate | The planner refuses a row whose name is not the life's. A copy can still be made |
| A parent in another's line, or a cycle of parents | By reading, the owner's `restore --all` would fail with no remedy, or never end | Each life that a token brings must descend, within its line, from a first life or from one that it covers |
| Rows without end, each of a new cluster | They pushed out others' rows, and added to the forgotten spans | A token's worlds may have 32,768 rows, of 256 clusters. Then it takes the admin token |

The tests are `stories::restores::tenants`, and three in `scenarios::restore_records`. All six failed first. Only the first lie was also told to real nodes, once before the fix and once after.
An honest tenant was then tried on real nodes: a deleted world, two replacements, a copy, an undone peer, and a restored world from an archive of f116f0ee. A rewind takes the admin token.

| Not chosen | Why |
|---|---|
| Check each position with the live peer, as the record is written | A tenant can also upload a state that has heard anything, and then delete that world |
| Ignore a position that is provably false | The row keeps only the highest, so a false one hides the true ones of later deletions. To ignore it may lose a message, which is the operator's to accept |
| Check each row against the archive | The life may be in another archive, or in a data folder |
| Let tokens bring no rows for ended lives | A tenant could not restore its own deleted world |

**What a tenant can still do.** It can make the owner's restore fail until a flag is given, keep another's deleted world from coming back under its own line, supersede a plan until it is revoked, and turn an outcome into `Unknown`.
A lie in the last minute before a cluster is lost takes the directory back by that much, as a lagging archive may.

**A wrong guess of the design:** that the owner's record overwrites a false row. The owner's planner believed the row first.

## Clusters that share an archive

On real nodes, with 20 s of retention, a second cluster left a match pending, and the first deleted it and ran on. The folder expired, and the filling failed with "the recording ends at position 0". No world was made empty, and no other was harmed.

We thought of suspending expiry while the archive has another cluster. But the first cluster prunes any world's old log in the same way, and one stray staging cluster would keep every match for ever.
A name that is pending from a running cluster lasts as long as that cluster's retention. The refusal now says so, and names `--at` and `world delete`.

## The arguments that there is no fix

| Limit | Verdict |
|---|---|
| [KN-6](../bugs/replication/KN-6-clocks-ahead-at-the-start.md#an-empty-disk), with an empty disk | **Refuted, and fixed.** The directory's last entry is evidence. Under a day the argument holds |
| [B5406](../bugs/backups/B5406-undone-world-returns-at-six.md), for a world that never traded | **Refuted, and refused.** The archive shows that a cluster was lost, and when it was restored |
| [B4804](../bugs/clients/B4804-name-passes-to-a-new-column.md), for names retired before revision 8 | It holds. The page lacked the argument, and now has it |
| [KN-17](../bugs/messages/KN-17-failed-timers-discarded.md) | It holds. A table would move the 256 MiB up to the quota, and no further |
| [B3903](../bugs/replication/B3903-slow-clock-hurries-a-timer.md), with two calendars | It holds |
| [N24](../bugs/security/N24-revoke-returns-early.md) | No wrong answer: the call is ordered before the revocation returns |
| A page predicts by its old rules | No wrong answer: a prediction is a separate layer, which the world's answer replaces |
| [KN-4](../bugs/queries/KN-4-twenty-wrong-views.md) | Not reproduced in one more night at 94ea0e5d, with seed 6301. Its 1,171 players lost their nodes 9,460 times, and every view was checked. Six checks of worlds could not be made, so the run exits with 1 |

**The first fix for KN-6 made a new fault,** which the scenario `calendars_are_put_right` caught. A leap in a new node's first four seconds was counted as an outage, and so was no longer withheld.
The outage is now counted on the vetted reading. Eleven scenarios of clocks then passed 12 seeds each.

### The collapsed night

The harness of 87592ab2 gives both counts with no fault in the nodes. This is from reading it.

- `Losses::of` takes from the world's counters only the calls whose verdict is `Committed`. So one `enter`, `craft` or `gather` whose outcome was reported as unknown, and which ran **once**, is one duplicate.
- `Ferry::cross` counts one loss for any error. That includes a wait of 180 s, a call whose outcome is unknown, and any refusal of the traveller's view *after* the crossing has committed, even one for overload. It never looks for the gold again.

In that night 77% of crossings missed, and waits reached 491 s. So the counts are no evidence of a loss. They cannot be cleared either, since only ten findings of each generator were kept.

## Fresh histories

`restore_histories.py`, as in [the first check](outside-check-of-restores-by-record.md). The reader of this page wrote the fixes between the sets, but not the script.

| Build | Seeds | Histories | With no fault | Coins | Restores by name | Of all | Clusters lost | Commands killed |
|---|---|---|---|---|---|---|---|---|
| 94ea0e5d, release | 63001 to 63020 | 20 | 18 | 2,373 | 183 | 81 | 57 | 58 |
| 037c97227, debug | 63101 to 63110 | 10 | 8 | 2,793 | 83 | 30 | 24 | 24 |
| 723b4bf08, debug | 63301 to 63306 | 6 | 5 | 1,165 | 54 | 18 | 12 | 28 |

| Seed | What it found |
|---|---|
| 63002 | **A match lost its template.** Templates are filled last. The cluster was lost in between, the next cut took the match for an orphan, and it was then filled after its template. A match now names a template that is still pending. The test of either order failed without that |
| 63020 | Three faults, one a coin from nothing. All came before its upgrade, so they are f116f0ee's |
| 63103 | **Wrong advice, twice.** A lost cluster had renamed a peer. The refusal asked for it by another name, and said that no restore would agree. It now also looks among the successors that the check has met. `a_peer_is_asked_for_by_a_name…` failed without that |
| 63106 | It ended early with no verdict. A deletion timed out, and the script took the world for live |
| 63303 | A world that was closed at the moment, and opened by the operator later, came back open. A restore takes a life's last settings on purpose, whatever the time. The script allows for a later closing, but not for a later opening, so we take this for its mistake. It was not changed |

`restore_seeds` ran only at 037c97227. Seeds 63200 and 63203 stopped at a load of about 300, each because a new world was not seen to start in time. The logs show elections every second, so we take that for starvation, without proof.
Seeds 63206 to 63209 then passed, at a load of 160 to 260.

## What was asked for, and whether it is built

| Part | Seen by |
|---|---|
| The record, the dry run, `--replace`, pending names and `--cluster` | The histories, and the scenes above |
| The expiry of matches' archives | The scene of two clusters |
| A timer that saves its own row, and an export whose row equals its header | The commands, by hand |
| `--reuse`, an added `due` column, the order of events, a fork's match, a namesake's nonce, a key under a new token, commands in doubt, clocks, and the console's Change page | Their tests on real nodes, which passed |
| A double click on Craft | Its test in a browser, which passed |
| Unsent log, and that `--all` lists nothing that grows | Only their scenarios and stories |

## Tests that moved off real nodes

Each test that twelve files lost since f116f0ee was compared with its successor. `reboots`, `sleep` and `sign_in` lost nothing that matters, and `unversioned` went with its feature, whose refusal is tested.
The changes to `lives`, `time_alone` and `stuck_ticks` are as strict or stricter. Five checks had no successor, and are back:

| Lost | Now |
|---|---|
| That `--max-rollback` reaches the planner. The remaining tests passed with any value | A drill in `restore_plans::the_first_message…` |
| A sender goes back for messages that have just ended as unknown, from `parting` | A story of that name |
| A world's message to itself outlasts two renamings | A story. It shows the directory's part, and not the node's |
| A joint restore is cleared away after one of its worlds has opened | `so_does_one_of_two_worlds…` |
| A bounced message hides no trade when the receiver has gone back first | `nor_does_it_if_the_receiver…` |

One of `parting` stays out: a receiver whose log has what its final receipts deny. A world takes no input after those, so we know no way to that state.
