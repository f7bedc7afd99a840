# The known issues at efa92482

The README listed these, with the argument for each limit. [Those that are still open](../../README.md#known-issues) have a shorter page.

These are the open bugs, worst first. Grade 1 is for lost data, a wrong answer, a leaked secret, or one message that takes nodes down. Grade 2 is for any other
crash or hang, and for narrower cases of the first kind. Grade 3 is the rest. [`tests/known-bugs`](../../tests/known-bugs) has a test for each, which is expected to fail.

### Grade 2: wrong answers, lost backups and security

- **N40.** A query's cost shows a player how many values a rule's subquery finds for them, and that of following a live one can show which. Where a rule differs from player to player and no index suits it, costs also show how many rows it hides, to a factor of two, and how often they change. The time that a pattern in a rule takes can show that a long hidden row has some key.
- **N25.** A node that votes holds the cluster's secrets, as does a reader that is not [confined](../../docs/operate/security.md#confined-readers). Whoever breaks into one can read or delete worlds of which it has no copy. Whoever stays in any node gets the tokens that clients show it.
- **N96.** If a lone founder's cluster has grown while a read copy was off, the founder is then wiped or put back, and only those two run, `reprise recover --accept-loss` goes ahead and sets aside what the other voters hold. [The two cannot know of them](../bugs/replication/N96-a-growth-that-no-one-awake-knows.md). Their advice is to start any other voters first, which loses nothing.

### Grade 2: crashes

- **S17.** Thousands of guests who ask for large results can fill the guests' room for receipts, if they come through a trusted proxy or from many addresses: some hundreds with an `Idempotency-Key`, or about ten that abandon all their sessions at once. Other guests' keyed calls with results of over 256 bytes, or their new sessions, are then refused until some expire. So are all their keyed calls, if the nodes have no memory to lend.
- **F1.** With no attacker, small worlds that keep changing take about five times the 1.2 bytes for each of their `used_bytes` that were promised. Caps and placement count an estimate of that, but cannot stop idle worlds from all beginning to change. [The sizing table](../../docs/operate/operations.md) says what to allow.
- **S15.** Guests can still keep a slow view actor behind, and never be closed, if it makes fewer than 8 million updates a second and they [look like an honest crowd](../bugs/security/S15-updates-were-free.md): at many addresses or behind a trusted proxy, or at one address with a few wide joins each, or with queries that most of the world's changes do not reach, or for no more than two seconds at a time. Calls then wait, and a copy may stop serving while it lags. Even those who are closed come straight back: in the original case a player still waited up to 2.2 s.
- **N94.** The [indexes of visible rows](../bugs/queries/N94-visible-indexes-pass-the-room.md) count in a node's memory, but no write is refused for their sake. Rows that stop being hidden can add as much as a table's keys and indexes weigh, even under a cap. That can exhaust a node on which those come to over a quarter of its memory. [The sizing table](../../docs/operate/operations.md) allows for them.

### Grade 2: other broken promises

- **Q9.** While one player's row spoils a live query, as by making its sum overflow, a client of an earlier release waits for the rest of that view too. [It cannot be told that one query has ended](../bugs/queries/Q9-one-row-ended-whole-views.md): update it.
- **N106.** If a node's copy of the directory is corrupted while binaries are being replaced, that node can [raise a world's revision](../bugs/fleet/N106-revision-by-a-wrong-directory.md) before every node can run it. That cannot be undone, so a node with the old binary cannot serve that world. Upgrade it.
- **N105.** For five seconds after a player's view has been closed as too costly, even a change that only drops queries is refused. Their client restores the old view meanwhile, which can be [closed again and again](../bugs/queries/N105-barred-player-cannot-watch-less.md).
- **Q10.** Thousands of cheap guests can still have a costlier *guest* disconnected over and over, if that guest's session is newer than theirs. They [look just like an honest crowd](../bugs/queries/Q10-innocent-watchers-were-blamed.md). Accounts and older guests are spared, up to half of the cost and a sixteenth each.
- **N30.** Five of the ways to slow others that [LIMITS.md](../../docs/reference/limits.md#what-is-not-defended-against) lists are [still open](../bugs/security/N30-not-defended-against.md), four of them in part. One account can hold up its world for 128 ms. A thousand accounts that loop in ten reducers can fill most of the thread. No one pays for a costly `disconnect` that stays within its budget. A guest who loses both their node and the primary shares their address's account again for 30 s. A change waits a few milliseconds for each large view that has just been closed, and so half a second for 200. In a quiet world it also waits for the subqueries of the smaller views that have been opened since the last one.
- **N50.** Keeping hidden rows out of a query's cost has cost some honest queries their index. Under a rule with a pattern, or one that differs from player to player and lacks [the index for that](../../docs/guide/sql.md#who-sees-what), a query reads the whole table, and is refused from a million rows or two. Live joins that such rules turn into subqueries are closed in a crowd. So are live queries that each read well over 64 rows for their subqueries or limits, if a crowd opens them all at once or an upgrade changes their tables.

### Grade 3

- **K20.** A node that an older binary retired, or that was listed only in what an accepted loss gave up, never exits if neither it nor its `--join` names any node that is left. No message can then reach it, so [no fix is possible](../bugs/fleet/K20-a-retired-node-never-exits.md).
- **N53.** A Rust client of an earlier release (and a C# one, if its hello and its first ping happen to leave apart) that has a token, and opens its session at its third attempt or later, has its first calls refused with `unavailable` even if the module has never changed, unless it has first subscribed and been idle for a second. [A node cannot tell it](../bugs/clients/N53-older-clients-first-call.md) from one that queued them for an earlier world of the name. Make them again, or update it.
- **N33.** Some 300 addresses, or as many guests behind a trusted proxy, can leave a node of 64 GiB no memory for another guest's view of 1 MiB. On a smaller node it takes fewer, and on one of 4 GiB about 50. Nothing is taken back from them, since that [let far fewer close honest views](../bugs/queries/N33-many-addresses-fill-the-rooms-of-views.md). Only accounts can do the same to an account.
- **N88.** Each live query that is still spoilt takes a round trip to ask for again. So [among hundreds of those on a slow link](../bugs/clients/N88-spoilt-queries-on-a-slow-link.md), one that has become possible can take longer to come back than the half a minute that is promised: a minute among 400 at 150 ms.
- **N97.** If several callers each use up a budget of one reducer on a slow machine, and not for the first time in 100 s, they [pay their debts in turn](../bugs/security/N97-debtors-pay-in-turn.md), and the last can be `throttled` for over 20 s. One such call can cost its caller about as long, if others keep calling that reducer. That is longer than the simulator allows, so a rare fresh seed fails.
- **N99.** If a node's replay of some step differs from what the copies ran, a page of history that ends up to a quarter of a second before that step is refused too, though it is right. [The hashes cannot tell the two apart](../bugs/backups/N99-page-before-a-wrong-step.md). `reprise history --unchecked` gives it.
- **N104.** A rare fresh seed of the simulator fails by [the check's own fault](../bugs/checks/N104-owed-a-publish-that-is-held-back.md): it demands a publish that a dead node with an old binary rightly holds back.
- **R17.** If a joiner falls silent in the middle of a move, and a voter reboots, all three voters wait for it until `node lost`, and say so. [Waiting is the only safe course](../bugs/replication/R17-silent-joiner.md).
- **R19.** Promise 10 says that an old or empty disk catches up before it votes, but after a power cut it votes first. That is safe, and [cannot be avoided](../bugs/replication/R19-stand-in-votes-first.md).
- **U12.** An upgrade that would take a world past its quota fails and changes nothing, though it was promised never to be refused. Raise the quota first. [We know of no fix](../../docs/reference/guarantees.md#their-limits).
- **F3.** With 400 worlds on one machine of 32 cores, which they all but fill, `fleet` [misses hundreds or thousands of calls](../bugs/fleet/F3-misses-during-a-repair.md) after a node's loss. Making the lost copies again takes time that the players need. At half that size it missed none.
- **N95.** After every disk of a busy world has stalled for 2 s, a few honest calls can be [refused as `overloaded`](../bugs/security/N95-refusals-after-a-stall.md): 33 in one run of `rush`, where `dce1050` refused none.
- **N93.** In a world that has yet to reach revision 5, as while its nodes are being upgraded, a publish that changes only a table's rule, or the variants of one of its enums, [stops the world at the switch](../bugs/queries/N93-switch-before-revision-5.md), for about 0.7 s for each 2 million rows of a table whose rule shows some to everyone.

### Limits that may have no fix

We believe that these cannot be removed. Someone who wrote none of the code has [tried to refute each argument](refuting-the-limits.md). What had none, or lost it,
became the bugs N22 to N30.

| Limit | Why |
|---|---|
| A copy whose memory is corrupted answers wrongly until it is caught | A caller hears one node, and a bit can flip in the answer after that node's last check, or in the request before its first. Waiting for a second copy's hash would narrow this, and not close it |
| Writes can be lost if a virtual machine is restored with its memory and is not told, two disks are rolled back unseen, or `node lost` is run beside a secretly old disk | The state is, bit for bit, one that a correct run also reaches, in which progress is owed. Telling them apart takes a counter that cannot be rolled back. A node [reads the hypervisor's](../bugs/replication/N29-restored-memory.md), if Linux shows it. Where that is only by a line in the kernel's log, it is told a moment late |
| Founders that are all new machines, with empty folders, the old secrets and no `--found never`, found a second cluster if no other node reaches them | Their files, flags and messages are those of a first start, at which a founding is owed ([K22](../bugs/replication/K22-founded-again-unasked.md)) |
| With one machine gone and another rebooted, a world waits for an operator | The survivors look just like a rolled-back disk beside a stale one, with the only good copy cut off. There, to go on would break promise 2 |
| Two machines of one name can go unnoticed while a world has two seats | Each side sees what one wiped disk would show, after which progress is owed |
| An upgrade that would take a world past its quota fails (U12) | A token is also promised not to escape its quota. Defaults could be kept once and rows converted as they are read, but a new index must hold a key for every row, which can be thousands of times the rows |
| An upgrade fails if its nodes have no memory for the tables and indexes that it makes, even one that would leave the world smaller (U12, [K32](../bugs/fleet/K32-quotas-add-up.md)) | Until the switch, play goes on in the old tables and a failure must leave them as they were. To convert in place would stop play for the whole conversion, and to go on without room would crash a node and every world on it |
| A copy that has lost its proven snapshot, and has no archive to take one from, cannot rebuild another while the third is away | The state is then only in one copy's memory, and the log that could check it has been trimmed |
| After a poison input, one voter's fixed binary is trusted | Progress is owed once one voter has got past the input (LIVE-16), and until a second has the binary no other copy can run it |
| An idempotency key is new again after ten minutes | Callers choose keys, in no order. To know them all for ever takes unbounded room, or a world that in the end refuses every new key |
| A timer is consumed even if its reducer fails | It is promised not to be tried again (TIME-4), and every copy must know that it has been, so the state must show it |
| A world's time steps ahead for good when every calendar does | That cannot be told from calendars that were behind and have been put right, and the time may never go back |
| The archive is a few seconds behind, and has a gap if it is down while every backlog fills | The only other course is for play to wait for the archive, which it is promised never to do (BAK-12) |
| A node that has not heard of a revocation, and cannot ask the directory, gives the token metrics and a player's status | Both are promised to a good token on a node that is cut off (LIVE-21), and `revoke` is promised to return while a node is down. That node has the same state and gets the same bytes whether or not the token was revoked. It shows no row and no hash |
| A node that is broken into has every world of which it has a copy | A copy must hold and run the whole world. For the other worlds, see N25 |

In these places the documents promise less than Reprise set out to. [PROMISES.md](promises-at-efa92482.md#weaker-than-the-brief) quotes each, and others that have been mended.

| | What is taken back | Why |
|---|---|---|
| WEAK-1 | A cluster of one node acknowledges from one disk, and so does its founder if it is put back to that time and no node that knows of the growth reaches it. After `node lost`, a secretly old disk can lose writes | One machine has no second disk, and [the founder is then just what a cluster of one is after a reboot](../bugs/replication/N22-one-founder-never-grows.md). For the old disk, see above |
| WEAK-2 | A machine that is restored with its memory and is not told, or a node that returns to a folder that it left, can lose writes | For the first, see above. The second lost nothing when it was tried, since the peers had given its seat to its other life |
| WEAK-3 | Nodes and disks must not lie, and a replaced machine that runs on may go unnoticed | It takes four copies to outvote a liar and also survive a crash. A disk that lies about a flush is one that is rolled back at a power cut. For that and the rest, see above |
| WEAK-4 | Two machines that were declared lost, and run on out of every other node's reach, can serve a world that was then deleted with `--force`. A request without a nonce that is held up on its way can reach a later world of the name | They look just like two that were cut off, which must serve. Such a request is, byte for byte, one that is meant for the later world, which must be served |
| WEAK-5 | A rewind drops a poison input and all after it, and with `--accept-loss` may undo acknowledged writes | No copy can run the input, so what follows has no state to run on, and none of it has been answered. More is undone only on the operator's word, and a fixed binary loses nothing |
| WEAK-6 | A corrupted copy may answer wrongly for up to ten minutes | See above. The ten minutes are a choice: a quicker audit costs more |
| WEAK-7 | A lone survivor's state is trusted | A lone copy has no one to compare with |
| WEAK-8 | A retry's reply or a local read can name an earlier position | A retry is owed its first outcome (promise 8), of which the position is a part. A local read asks for the copy as it is, and does not say what its caller has seen |
| WEAK-10 | A failed call leaves a position, a receipt and log lines, and a failed timer is consumed | A retry must get the same answer, and no reducer or query can read the first three. For timers, see above |
| WEAK-11 | One account can hold up a world for 128 ms or more, and `disconnect` always runs | Copies must agree, so they stop a call by metered work and not by a clock. A game must hear of every departure. The 128 ms are a choice, and part of N30 |
| WEAK-12 | Two machines of three do not always serve | See above, for a reboot and for a lost snapshot |
| WEAK-14 | A key is forgotten after ten minutes | See above |
| WEAK-17 | A revoked token can read metrics and a player's status on a node that is cut off | See above |
| WEAK-18 | A query's cost can hint at hidden rows | The bug N40 |
| WEAK-19 | All that [LIMITS.md](../../docs/reference/limits.md) and [SECURITY.md](../../docs/operate/security.md) list as not defended against | The bug N30 |
