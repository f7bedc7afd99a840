# An outside check of the quicker core

Of e8f946887, in a release build, with 2f4e801e as the last release. It took half an hour on eight crowded cores, so it says little about waits.
**No write was lost, and no answer was stale.** There is one small find.

## What was read

The changes since c0cd0439f to `replication`, `node`, `api` and `server/src/front`:

| Change | Why no break was found |
|---|---|
| The first election | Only a seated life with no epoch, log or floor votes unasked. A copy that is made again is another life |
| A replica's read with no round | Both lives have seats, the configuration is not joint, and an answer goes to the message's own sender, even if that passed the question on |
| The early template | It is asked for after the match is listed, by a fresh read. The steps are dropped if the epoch or the row changes |
| Early agreement | A node takes no view that is older than the last, and drops copies only by a fresh one |
| A match that is proposed with no read | The rule checks the template's id, terms and room again, and a refusal starts the request again |
| Modules by their hash | A message only waits for an earlier one, so there is no cycle. A miss counts as a gap |
| Copies that wait to load | They count as loading, so an accepted loss waits for them. One that owes the archive lingers |
| Making way, and leavers' players | Both only delay, and both are bounded |

## What was run

| Script | Runs | Record | Result |
|---|---|---|---|
| `core-speed/births.py` | 6, on 3 to 8 nodes. Two were rolling upgrades, two had real disks, and one had modules of 3 MiB | 5,838 matches asked for, 1,275 publishes, 25,030 calls, 33,809 reads, 93 faults | Nothing broken |
| `core-4/everything.py`, seed 700 | `sleepers-three`, `-eight`, `-wild`, `-rolling`, `moult-three`, `-five`, `-rolling`, `rolling-three`, `wild`, `restless`, `snapshots`, `grow` | Over 142,000 calls, by HTTP, sockets and PostgreSQL's protocol | Nothing broken |
| `core-speed/waiting_copies.py 200` | With and without `reboot`, on both releases | Two restarts each | No world went back. All took a write after 3.9 and 3.3 s, against 3.6 and 2.5 s in the last release. With `reboot`, 7.3 and 8.8 s against 20.7 and 5.4 s |
| `operator-1/drained_in_debt.py` | `repair`, and `drain kill` | | The archive got every write |

`births.py` kills, stops, reboots, wipes, pauses, cuts off and drains nodes, and spoils each record to show that six of its checks can fail.

## The find

**A publish by hash can answer 412 after it has created its world,** though that status is meant to say that nothing was done.
On seven nodes, give one the module by a plan, and then publish to new names with `Reprise-Module` and no body. All three worlds that were placed elsewhere got 412, and the two on that node got 200.

The cause was read. `send_copy` in `front/http/forwarding.rs` keeps the caller's `Content-Length: 0` and hash, so the second try of `pass_on_held` arrives without its module too. It should drop the hash and set the length.
`reprise publish` recovers by sending the module again, so it costs only an upload, and has no script. `docs/reference/http.md` has neither the header nor the status.

## What looked like a find, and was not

- Four new worlds took 11 to 14 s to publish. That is `--soak`, and the last release does the same.
- `drained_in_debt.py drain stop write start delete` lacks the deleted world's 100 writes, in three runs of three. The last release lacked them too, in its one run. The deletion is forced while the archive is away, and the manual says that the archive may then lack writes. The nodes had spooled them, and why they were not shown was not traced.
- A match whose template is deleted before it is filled stays listed and unfilled, if it never expires. None was announced.

## Leads that there was no time for

- With hundreds of matches and of different modules on eight starved nodes, a rebooted node took up to 21 s to be ready. There was no control.
- A template's steps now come in a match's first append, and so perhaps before its cap on memory. Try many large matches on nearly full nodes.
- A match that is proposed with no read checks its template's size by an old directory, and the rule does not check that again.
- A publish waits for its turn before the node notes when it began. So the guard against a later world of the same name may not count that wait.
- Not tried: an accepted loss beside waiting copies, a corrupt directory beside early agreement, confined readers, and the shipped clients as a leaver invites them away.
