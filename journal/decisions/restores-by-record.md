# Restores go by a record: the directory's part

**The problem.** A restore had to work out, after the fact, which worlds had existed and what earlier restores had done. **The choice.**
The directory is archived, and each restore is one record in it, written before any world is filled. **The figure.** A record of 20,000
worlds is one transaction, and comes in parts of 256 KiB. This entry is about the directory, its routes, the fence of
`restore --replace`, and the expiry of matches' archives. It supersedes the objection in [the restore plan](restore-plan.md).

## How we knew

Each batch of patches to restores brought new bugs. Thirteen of the open losses and wrong answers had one of two causes: nothing
recorded which worlds existed, or nothing recorded what a restore had undone. Two more came from doing in several requests what had to be one step:
a template that lost its terms ([B4906](../bugs/backups/B4906-restore-is-cut-before-the-terms.md)), and a position that went down
([B4907](../bugs/backups/B4907-position-after-two-restores.md)). A model of the rules passed 400,000 random histories. It had a row for
every line, atomic planning and no retention, so the choices below are those that it left open. Unless it says otherwise, an option was
rejected on paper, and not built.

## What identifies a life

| Option | Why not, or why |
|---|---|
| Its cluster and id | A message is bound to a name, an id and a nonce, and carries no cluster. Every cluster counts ids from 1 |
| **Its nonce** | Chosen. The archive and every inbox already go by it. A row also keeps the name, the cluster and the id, to find the archive |

A line is the nonce of its first life, so a world that no restore has touched needs no row.

## Bounded rows

Thirty matches a second would be 2.6 million rows a day. So only lives that a restore touches have rows. Any other counts to its end if its
cluster and id lie in a *span*, and otherwise not at all. A cluster's own span is implied by its newest id, so creating and deleting a world writes nothing new.

Past 131,072 lives, a record drops the rows that were written longest ago, but never the tip of a live or pending line. Their ids join a
*forgotten* span, and the planner then treats those lives as it does an archive with no directory. Only a record drops rows. Had a filling done so, each of 20,000
fillings would have had to pass over 20,000 live tips.

We first read "a life has a row, and its line has none" as forgotten. That was wrong: the planner also writes rows that only tell of a parent. Now a
line's lives go with its tip.

## A record that is larger than a call

A call's arguments may take 512 KiB, and a whole cut may bring 20 MB of final receipts.

| Option | Why not, or why |
|---|---|
| One large log entry | The directory is on every node, and its entry would hold up the shared log |
| Several records, each for some worlds | A crash between them leaves half a cut, which is the state that we set out to remove |
| **Staged parts, and one commit** | Chosen. The parts are rows, and the commit reads them and applies the record in one transaction |

A run that is refused plans again under the same id, so a late part of its first record could land among those of its second. The packed record therefore ends with a checksum.
Each caller has the parts of one record, and any commit drops all parts, since they were planned against the generation that it ends.

## Pending until when?

A world exists, empty, between its creation and its opening, and must take no publish then either.

| Option | Why not, or why |
|---|---|
| The name stays pending until the command says that the world has opened | A command that dies just then leaves an open world that takes no messages. That is B4906 again |
| **The filling ends it** | Chosen. A world that has a parent and no module refuses a publish, is not filled from a template, and does not expire. The planner reads an unopened life as standing at its parent |

The command used to raise a world's quota, fill it and lower the quota again, so a crash could leave a quota of 2^50. Now the directory has the true quota from
the start. The server tells only the world of the larger one, and tells it the true one before the opening.

## Tokens

The rule itself checks a token's record, since only the rule sees all of its parts. A token's ledger has just the lines that have had a name which it covers,
and the planner takes any other peer for live. That is enough for [B4913](../bugs/backups/B4913-tenant-cannot-restore-a-trader.md): a restore that undoes nothing asks no peer.
A token cannot claim a live world's nonce, or change a row that it does not cover. It could claim the nonce of another tenant's *deleted* world that has no row. A message
follows a row only if the name matches too. We took that for harmless, [and were wrong](../runs/last-losses-of-restores.md#a-lying-tenant).
A removal names its world's peers by name and nonce, since a token's ledger has no ids for the worlds of others. A token's positions are bounded. [A second reading](../runs/second-reading-of-restores-in-nodes.md) has the reasons for both.

## The fence of `--replace`

A fence must be lifted if the command dies, and must never be lifted once the record may be written.

| Option | Why not, or why |
|---|---|
| The rewind's fence | Nothing lifts it by itself, and a fixed binary must not lift a rewind's |
| The primary just takes no inputs while the directory says so | A new primary whose directory is behind would go on. Reading the directory at every election would stop worlds whenever that is down |
| A hold in the world's log, with a timer in its primary | The timer can fire between the last check and the record. Then calls are acknowledged, and messages sent, in a world that is about to be replaced |
| **A row in the directory, which the primary follows with a hold in its log** | Chosen. The row either lapses or is used by the record, in one log. A primary releases only on a fresh read of the directory |

The scenario `held_world_gets_a_primary_that_is_behind` has the second and third rows' failure, and catches the planted `release-by-a-stale-directory`.
The cost is that a world stays fenced while the directory is down, and for up to 30 s after its command has died.

We first refused a second run's fence until the first had lapsed. An outside check showed that a killed `--replace` could then not simply be run again.
Now the later run takes the fence over under a new number, which is as safe, since the earlier run's record names the old one.

The record deletes the world without an end in its own log, so nothing would have marked its archive as complete. Marking it at the fence is wrong, since
a restart would forget to take the mark away. Instead the primary stays for up to 5 s after the deletion, and marks its hold as its end. If it dies just then,
the mark is missing, and a later restore of that life is more cautious than it need be.

## What deleted worlds had heard

A deletion hands over 16 bytes for each listed peer. We did not add a flag for a forced deletion. Instead every *older* deletion rule counts as one, at revision 8. So a caller that
we have missed errs towards a refusal.

## The expiry of matches' archives

A match may go once no state of the directory within the retention lists it or has it pending. That is so once the directory's own floor has passed the deletion, and
the floor already withstands wrong clocks.

| How to find the matches | Why not, or why |
|---|---|
| List the bucket | It grows with the matches, which is the problem |
| A row for each, until it expires | 18 million rows for a week of thirty a second |
| Replay the directory's log before it is pruned | A deletion names only an id, so it takes the state, and a node has no replayer |
| **A row for each until it is filed, in a list in the directory's archive** | Chosen. One file a minute, and no request for each match until it expires |

| How to order an expiry and a restore | Why not, or why |
|---|---|
| An expiry raises the generation | One a minute would starve a plan for 20,000 worlds |
| A mark in the match's folder | One more write for each match, and a plan that has read the folder already does not see it |
| **The expiry is recorded first** | Chosen. The rule spares any life with a row, and a record that would make an expired life pending is refused. The last 131,072 are remembered |

A whole cut drops rows, while earlier states still have those names pending. So after any row is dropped, nothing expires until that moment too is beyond the floor.

What stays for good: matches from before revision 8, those that a restore has touched, a lost cluster's last week, and those beyond 262,144 that end during one outage of the archive.
The retention is counted by the directory's snapshots, so a cluster with few matches keeps them for much longer than a week. Those moments can then still be restored.
A restore by name that goes back over dealings with an expired match needs `--accept-loss`. Within the retention, that takes an outbox that was held for all of it.

Six jobs remove archives at once, and each match takes about ten requests. At 20 ms a request that is thirty matches a second (reasoned, not measured).

## What it costs

A fenced world stays awake, so `restore --all --replace` loads every sleeping world at once. We have not tried that with more than fit in memory.

Ten tables and eleven rules, which count towards the directory's hash only once they are written, so older directories keep their hashes. A snapshot below revision 8
leaves them out. An idle world does nothing new. `GET /v1/restores` builds the whole ledger on a gateway's thread, which is some megabytes for 20,000 worlds.
