# What a world hears, and where its messages go after a restore

[Restores go by a record](restores-by-record.md). This page has the part that worlds and nodes play in that, from revision 8.

## The problem

A restore looks for states that agree: none may have heard from another beyond where that stands. The search was sound, but each batch of patches to restores brought new bugs, and three causes lay outside the search.

- **Nothing in the archive said which worlds existed.** The command inferred that from births, deletions and heartbeats (B4206, B5602, B5001).
- **A world could depend on another without having heard from it.** It could bind a message to a world that the restore left out. Giving up overwrote what it had heard, with a mark that each check read in its own way (B4909, B4910).
  And what a deleted world had heard went with it.
- **Messages were readdressed by the command,** which edited each sender's outbox before sending it. That reached only receivers of the same name that were live at that moment (B3806).

## The directory is archived

It goes to `.directory/FOUNDING` by the code that archives any world, and the heartbeats vouch for it. [An earlier decision](restore-plan.md) was against this, for fear of putting tokens in the archive.
That fear was wrong. The directory has each token's grant and number, and a token is that number with a seal by the cluster's secret. A test searches the archived log for an issued token's seal and for the admin token.
What the archive does gain is the nodes' names and addresses, and the grants.

The first plan was to archive it once the cluster's agreed revision is 8. A node that has restarted does not know that revision at first, and would have trimmed unsent entries meanwhile.
So a copy goes by its own state and its proven snapshot, beyond which it drops nothing.

## Whatever depends on a life has heard from it

| What happens | What is heard |
|---|---|
| A message is bound, by an input or by a route | The receiver's birth, which is position 1 |
| A parcel or a receipt arrives | The position that it carries, as before |
| Final receipts are read, or the sender gives up | The receiver's end |
| A world is deleted | The directory takes over what it had heard from the worlds that are listed |

**The end stays the mark that it was,** `u64::MAX`. Putting a real position in the final receipts was the other option. It would have needed a second format, and helped no archive that exists.
It would also be wrong at times, since a deletion reports an upper bound, which may lie beyond the archive's end.

**A world keeps the highest id that it has heard from,** because a nonce cannot tell a world that is deleted from one that is not yet born. Ids of an earlier cluster must not count.
A world meets those only as the ended receivers of messages that a restore has brought, so an end never raises the id.

**A deletion waits until its node's directory lists every world that it has heard from.** Otherwise a stale view would leave out a newborn peer. If the state cannot be had, or the receipts and the positions together pass a call's 512 KiB,
the directory notes a deletion without state. A restore to about that moment is then refused. Cutting the receipts short instead would have turned certain outcomes into `Unknown`.

A replay asks the world whom each stretch of log dealt with (`World::watch_dealings`). The state alone cannot say, since a second binding to a known peer changes nothing in it.

## A bound message follows its receiver's line

Where the sender's primary used to give up, it now looks the receiver up in the directory. If the line has another life, it logs `Follow`, which binds the messages to that one. If the line is pending it waits, and so does a message for a pending name.
The successor has its parent's inboxes, so a repeat runs nothing. A primary acts only on a view of the directory that lists its own world, since an older view may lack the restore and have the final receipts of a life that is undone.

A receiver that the directory has never listed was waited for for ten minutes, from the start again under each new primary, and later messages to its name queued behind. An outside check met that after a restore by an earlier release.
One fresh read of the directory proves that such a receiver is of another cluster, so the wait is gone. `crate_is_bound_to_a_world_of_another_cluster` failed with it.

The successor may have another name. There were three ways to allow for that.

| Option | Verdict |
|---|---|
| Move the messages to the new name's queue | A queue is ordered by number, with its bound messages first, so two cannot be joined. The outcome's reducer would also see another name |
| Keep the old name in the new address | The world would then remember its peer under a name whose archive lacks it |
| **Keep the queue, bind to the true address, and name the queue in the input that settles** | One more kind of input, `Renamed`, which is logged only if the names differ |

**An unbound message to no world is `Refused` after a restore,** where it was `Unknown`. If the undone log had sent it, the receiver would have heard from that log, and the restore would have been refused.
That fails once a loss has been accepted. The first design kept the doubt in the restored state alone, but a later restore of the earlier life would have lost it. So the line has the flag, for good, and the restore tells the world
from which number its unbound messages are certain. An HTTP call stays in doubt, since no restore undoes what a service has done.

## In the simulator

`crates_outlast_any_restores` plays 30 random steps of an operator among five trading worlds and two matches, under 14 kinds of fault, with calendars up to 0.6 s apart and archives that lag or stop. A lost cluster is followed by a new one, with the same archive.
The planner, the fences, the record and the filling are those that ship. The count of crates reads each line where the directory says that it ends, and knows nothing of what anyone has heard. A seed takes about two seconds of a busy core.

Of 400 seeds, 364 restored a lost cluster, 378 restored worlds by name, and 184 had a message follow a line. They found three bugs, none of which the model could have had.

| Bug | Seeds |
|---|---|
| A snapshot's checksum was compared before its new section had been read. The tests of single worlds load a snapshot another way, and had passed | 41 of 60 |
| A channel knew its receiver by id. In a new cluster a successor may get its parent's id, so its receipts under a new name were never recognised | 2 of 100 |
| A copy that had started asleep looked for a restore's hold in entries that it no longer had, and panicked | 3 of 400 |

Each rule has a planted bug, and a directed scenario that catches it in its first seed. The random histories alone catch all but one of those that they can meet.

| Planted bug | First random seed that fails |
|---|---|
| `messages-ignore-lines`, `pending-lines-are-gone` | 0 |
| `restores-leave-messages-in-doubt` | 2 |
| `ids-are-not-heard` | 10 |
| `binding-hears-nothing` | 35 |
| `deletions-hand-over-nothing` | 43 |
| `pending-names-refuse` | None of 100. A refusal loses no crate |

Those figures are from before the histories had matches, forced deletions and a short retention. With those, 1 of 400 seeds found a needless refusal in the planner:
if the margin reached back before the directory's recording, no world counted as newborn, and one with an empty archive stopped the restore.
They still have no lost disks or old archives, and are too short for a match's archive to expire.
After an accepted loss or a forced deletion they check only that every message settles.

## The cost

- The directory is one more log in the archive. A world that is idle does nothing new.
- Binding a message to a known peer costs one look-up, and to a new peer one row that the receipt would have made anyway (reasoned).
- A deletion carries 16 bytes for each listed peer.
- A message for a successor that is deleted before it opens ends as `Unknown`, since that life has no inboxes to leave.
