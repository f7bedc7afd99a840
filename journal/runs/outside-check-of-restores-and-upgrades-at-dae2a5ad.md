# An outside check of restores and upgrades at dae2a5ad

It tried restores, drills, rewinds and upgrades from 495c5681 on real nodes, and the fix of B3403. Poison inputs needed a debug build. The load average was up to 450.
The fix holds for its own scenes, but there are other ways to the same loss. One `restore --all` after a lost cluster never lost or doubled a message.

## What held

| Tried | Result |
|---|---|
| B3403's scenes: the shop renamed, restored later, the hub renamed, the hub restored twice, and a lost cluster in between | All five are refused |
| Random commands against a model: matches, deletions, lone and joint restores, renames, copies, rewinds, sleep, wrong clocks, and clusters lost during their restore | 28 runs of 70 steps passed. Each `restore --all` gave the worlds, rows and terms of its point. Two more stopped where a world wanted `--life`, as the manual says. Most had one node |
| SeaweedFS behind a link that broke 635 times, while nodes were killed, paused and wiped, also during the restore | Three runs, one with a loaded upgrade, took 7,070 writes and 3,513 coins. 45 past positions were exact. No coin was lost, and no write from over 5 s before the loss |
| Worlds that trade without a pause, and are restored in place or rewound | 20 rewinds, which were killed or refused 33 times first, lost nothing. No run lost or doubled a coin, but see B4909 |
| Nodes that go to and fro between the releases at revision 6, while either command restores and forks | Three runs of 14 turns kept every row. `verify` and a last `restore --all` passed |
| 88 drills beside matches that come and go, with keys used again and the archive pruned | All passed |
| Two restores at once into one name, eight times, and two of `restore --all`, four times | Each state was one that had been asked for |
| A new cluster with another archive | The restore was right, and three later ones that would undo one side were refused |
| An archive of 495c5681 with a forced deletion and an earlier restore, then an upgrade and a loss | Each coin came once |

## Finds

Each showed at least twice, and not in its control. Causes are as read.

| Id | Grade | What happens | Cause | In 495c5681 |
|---|---|---|---|---|
| B4909 | 2 | A joint restore of deleted worlds to their ends drops up to 30 s of confirmed writes, if a message was on its way at a deletion. Apart, they lose nothing | A final receipt has the highest position, which reads as having given up | The scene cannot be set |
| B4915 | 2 | After such a bounce, and a restore of the sender, `--all --at` brings back the receiver from before their trade | The same position hides what was heard | Not run |
| B4910 | 2 | After such a bounce, a passing world is restored beside a hub that has undone their trade | The same | The scene cannot be set |
| B4901 | 2 | So it is by `--with`, which the refusal advises | Only `--all` compares with the forebears of its own worlds | Refused |
| B4914 | 2 | So it is by `--all --at` in the same cluster | Only restores into another cluster count | Not run |
| B4902 | 2 | Both of B3403's restores pass while the other world does not answer | Silence counts only if the archive is incomplete | Yes |
| B4903 | 2 | They also pass while the hub is deleted, or once the renamed shop has passed a coin on and gone | Only live successors are asked | Yes |
| B4908 | 2 | A cluster that held more sleeping worlds than fit cannot be restored onto nodes of the same size. After 36 runs, five of ten served | Idle worlds seem not to make room for one that is being filled | Not run |
| B4905 | 2 | `--all --at` exits with 0 and leaves out an idle world that was deleted after that time, at revision 6 | An empty mark reads as a deletion at time 0 | Yes |
| B4912 | 2 | If the cluster is lost just after a rewind, `--all` exits with 0 and lists the world as deleted | The spare is deleted before the new world is archived | Not run |
| B4913 | 3 | A tenant needs `--accept-loss` to restore any world that has exchanged a message | B3403's fix lists every world | No |
| B4911 | 3 | A drill of `--all` beside play fails if its replays take over 30 s | Each world's end is read when its turn comes | Not run |
| B4904 | 3 | `--all --at` fails for a time before an accepted loss, without `--life` | Only a world's last life is tried | Yes |
| B4906 | 3 | A lone restore that is cut just after the world opens leaves a template or a match without its terms, and cannot be run again | The terms come last, with no mark | It restores no terms |
| B4907 | 3 | After two quick restores and a lost cluster, a restore of the first life opens at a lower position than clients saw | Each restore goes 67 s further ahead, which only the directory knew | Refused |
| B4916 | 3 | `--all --at` for a time within a rewind exits with 0, and gives the spare, unpaused, in place of the world | A spare that was deleted later counts as finished | Not run |

## Not tried

Worlds of over 14 MB, Amazon's S3, TLS, change feeds, HTTP calls and webhooks across a restore, and an upgrade with the clients' libraries attached.

## Leads

- A sender that is restored alone, to while its messages were on their way, passes with no flag. Of 900, 92 to 188 then ended as `Unknown`, some of which had been refused. The guide allows that outcome, but their refunds are lost.
- While any node is of 495c5681, this command often refuses to restore a trader to its end. It did so 8 times here.
- After `--all --at`, a name that the restore undid and that is used again makes later drills fail until `--life` or `--except` names it. The manual says so, but matches' keys could make many such names.
- By reading, B4912 also befalls a world that is deleted and restored by hand just before the loss.
