# T3. The simulator's excuses hid bugs, and its generator drew forbidden views

**How it showed.** About twenty bugs that reviews found lay behind a fault that the simulator did not deal, or a debt that it waived. And about one seed in 28,000 failed
because a player asked for more than 32 comparisons that no index serves, and was rightly refused.

**Fix.**

- The generator counts each condition's comparisons as LIMITS.md does, and leaves out a query that would take one change of view past 32. No refusal is excused.
- Sectors become unreadable: in a running node's log, in any file of a stopped node, and in an idle snapshot.
- A sound node owes an answer to every request that it took, even if the caller has moved on.
- The owners in `--fleet` change no quota. A quota is an entry in the directory, so the count of an idle fleet's entries failed whenever one was drawn.

**Tests.** `no_change_of_view_has_more_comparisons_than_a_player_is_allowed`. The planted bugs `give-up-on-bad-sector` and `ask-for-sync-once` are D7 and P1 again.

**Cost.** A query with two patterns is no longer drawn as a live one.

**The rest.** These were at first tested only on real nodes. Each now has a planted bug that shows its check can fail.

| Was never dealt | Now | Planted |
|---|---|---|
| Clients of a world whose loss was accepted | Players stay, in any seed. The surviving log is replayed into a second history, and what they are told must be true of one of the two | `era-without-a-leap` |
| A client or a key that meets a restored or rewound world | Two scenarios give it the old name. In any seed, players also follow a world that is published anew | `successor-without-a-leap`, `restore-without-receipts` |
| A directory that loses entries | A scenario takes a listing and a revocation from it. The checks go on by the surviving log | `era-keeps-its-ids`, `era-keeps-its-tokens` |
| An issued token's WebSocket | Each of a seed's first four tokens gets a player | `lease-never-ends` |
| Caps, and the quota on indexes | A game with indexes of megabytes, on machines that are short of memory at times | `grow-past-a-cap`, `keep-a-cap`, `indexes-are-free` |

They found [N42](../clients/N42-revoked-client-never-closes.md).

**How far that goes.** A second history has no model, so its events are taken from a replay of its log. They are checked in each update that lies within one history. If an input ran several transactions, its events need not come, but no others may.
Its refusals are judged [as any are](KN-66-any-refusal-passed.md). Storms take no entry from the directory, and restore under another name.
The model weighs only keys of varying size, and a game that meets caps is not upgraded.
An HTTP caller hears nothing from a world whose loss was accepted, but for one repeated key. Storms still leave no lasting fault beside a hole in a log, and owe no new revision beside one.

**On a second reading.**

- In a second history only a call's position was checked. Now its result is too, and that it has not run twice, or run and been refused.
- With the random game, `players_outlast_a_loss` left a player throttled for over 20 s. The player owed the most, 10 s, for using up a budget on a slow machine. An idle queue saves that up in 10 s,
  but the callers, who heard nothing, repeated their calls for ever and spent the savings. So the debt only halved every 10 s, as LIMITS.md says. They now stop in the calm, as other callers do.
- `replacement_holds_the_revision_back` began at a revision that could not run every game, and `long_queries_wait_for_their_reader` had a backlog too small for one large answer's envelope.

**Those changes, checked by another reader.**

- `long_queries_wait_for_their_reader` is as strict. Its assertions are the same, and it fails if no player's queries come to wait in a minute.
- `replacement_holds_the_revision_back` is as strict. The roll-out still crosses a revision, and `pledge-for-a-replacement` is still caught.
- The callers' stop does ease the load, in the calm and only for a world that has lost entries. No check is lost: they heard no answer there, and the repeated key goes another way.
  The bound on recovery assumes that callers stop. What is no longer tried is such a world's recovery under endless repeats.
