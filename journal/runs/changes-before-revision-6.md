# Every change up to efa92482

One line for each fix, with its bug's id. [The changelog](../../CHANGELOG.md) has what a user must do.

### Corrections

- The log and the messages between nodes are at version 5, and worlds rise to [revision 5](../../docs/operate/operations.md#upgrading-reprise). Data folders of
  format 4 and their archives are read as they are. All nodes must be stopped for this upgrade, and none can go back.
- `token revoke` returns only once no node can be serving the token's sockets or requests, which takes about eight seconds. On a node that cannot reach the directory an issued token's sockets last
  seven seconds, and its status is a player's, without hashes (N24).
- `reprise cluster reader` makes [secrets for one reader](../../docs/operate/security.md#confined-readers), which reach only its own worlds. So that it can check them, new tokens are 128 characters longer.
  Earlier ones still work, and a player who shows one is given a new one (N25).
- A call no longer waits, or is throttled, behind a caller whose last call has just turned out to be costly (N98).
- `reprise sim` no longer blames a restore that is refused for its hash after an accepted loss. It begins the restore again, and checks that (N103).
- Strangers get at most 100 handshakes a second on the peer port, and one address an eighth of that (N30).
- A view actor that is behind closes a player, or guests of an address, who have thousands of queries that each change reaches, however slow its machine is (S15).
- When a ration for live queries runs out, accounts and long-standing connections are spared before new guests (Q10).
- When a table has all the unindexed live queries that it can bear, those who hold most give way to a newcomer. Part of the memory for views is kept for accounts, and part for newcomers (N33).
- A player whose live queries give way to a newcomer's may read again at once (N33).
- A caller who loops again pays more for each other reducer that loops. A `disconnect` that uses up its budget is charged to the next `connect` of its player and its address. A guest who has passed probation is not new after reconnecting (N30).
- The first call in 100 s that uses up its budget costs its caller at most 4 s, so several who do that once are let through sooner (N97).
- A watcher's standing goes by its session, so it outlasts a failover. Older guests are spared within an address too (Q10).
- Once 32 spoilt queries have come back in a row, all three clients ask for the rest several at a time (N88).
- The world's changes no longer wait for the whole of one large view to be opened or closed (N30).
- Guests who read slowly cannot take all the room for accounts' large answers (N30).
- A sector that cannot be read is repaired like any other damage. One in the log no longer keeps a node from starting (D7), and one in a
  snapshot no longer leaves a copy without a state (D8).
- A voter or a joiner that makes no headway is replaced after the grace period: one whose disk is stalled or full, that has stopped or hung, or that cannot reach
  its primary (P6, K29). `reprise node list` shows a node that cannot write as not up.
- A cluster that one or two nodes founded grows to three voters, in every world and the directory, as nodes join (N22).
- A publish or a restore whose module took over 12 s to compile is no longer refused because its world has only just been made (N54).
- From revision 5 a drain that would leave fewer than three nodes to vote is refused in a cluster of any size, even one that is still growing (N47).
- If a lone founder is put back from an image and takes on other nodes, [every node stops](../../docs/operate/recovery.md#two-histories) once the two histories meet (N46).
- Two histories of one world stop only that world, so a confined reader cannot stop any other (N55).
- A wiped founder that has caught up only with its time alone no longer advises accepting a loss (N51).
- A node whose disk stalls before it has flushed any of the directory's log counts as away, and no longer holds up a repair (N83).
- Over PostgreSQL's protocol, a row that corrupted memory has left malformed fails its query, and no longer ends the connection (N84).
  Nor does one that has come only as far as the one seat between two accepted losses (N77).
- A founder that is put back to its time alone starts again at the first word of the growth. It could lead alone if its answer was lost (N80).
- A world whose only voter is put back to before what a read copy has now says so, and `reprise recover --accept-loss` goes on from the better log (N81).
  If that is the read copy's and the voter had taken writes meanwhile, it sets them aside, where the world used to stay stopped (N87).
  A copy that knows of one seat advises starting any other voters first (N96).
- An accepted loss that comes to nothing, on a copy that knows of only another node's seat, no longer leaves a sound world without a primary (N56).
- A read copy no longer keeps what it took from a founder that was put back. For that, the epoch of a world with one seat jumps by up to two million at a reboot (N56). Load the new `deploy/alerts.yml`, or `FrequentElections` rings then.
- A node whose virtual machine is [restored with its memory](../../docs/operate/operations.md#virtual-machines) starts again as after a reboot, if the machine shows it (N29).
- A new world has no seat on a machine that has been declared lost (N35).
- A world or the directory that loses one of its last two voters goes on as soon as another node has a copy (R8).
- Creating a world is acknowledged only once the world has committed an entry, and is otherwise answered with `unknown` (K26).
- A publish that is under way when its node drops its copy of the world is answered then, and not a minute later (N34).
- A client whose token has been revoked, or whose world is gone, closes even while some of its nodes are silent (N42).
- A view that is too costly to follow while it is still loading brings the same five seconds without reads as one that is ready (N48).
- A socket's query that meets its world's deletion is `unavailable`, and not `unknown_world` with no name (N52).
- `/v1/ready` waits until a copy's own disk knows that it is seated again, so the next node can then safely be harmed (K25).
- A request to a node that has only just started no longer waits out its time limit. A stalled disk no longer holds up an election among the other two voters.
- The word that a machine is lost no longer covers the one that replaces it (R15), and a lost machine no longer holds the revision back (K28).
- A node that has lost its disk corrects an id that an old listing gave it (R10), and a founder may come back with `--join` (R14).
- A request to join that was held up no longer undoes a retirement (K27). A retired node is called, so that it exits, and one that the directory has forgotten asks at its `--join` (K20).
- A hand-over no longer fails when the old primary commits an entry just before it steps down (N41).
- A `node drain`, `resume`, `retire` or `lost` that was held up no longer reaches the machine that has since taken the name (N21).
- `rewind` works when the poison input is a timer that is not the first of its tick (N61). One in an archive no longer stops `backups`, and `restore` names the position before it (N62).
- A world that never had a module is not counted among those that have had a name (N63).
- A number that is no world's or node's name is no longer taken for the id of one that has another name (N64). In a folder whose directory cannot be read, a world is `by-id-7`.
- The parts of imports that were killed have a bound, beyond which more are refused until those expire (N66). So do those of all a node's worlds together, of which each token has a share.
- HTTP headers of over 64 KiB are refused, as documented (N74).
- A loss that is accepted after every disk has been put back to before an earlier one gets a life of its own in the archive (N68).
- So does a later image that is put back after an earlier one (N68).
- `history`, `bisect` and `replay` name an input that they panic on, and `--at` gives the position before it. If the input aborts, `--unchecked` does (N62).
- `--data` on a running node whose log's end cannot be read fails, and no longer gives an earlier state for the latest (N71).
- A page of history is made in a child process, so a poison input in the archive no longer takes the node down. It ends with its client or its node, and gives way to another after 30 s (N72).
- `history`, `bisect`, `replay` and a node's page of history run on to the next comparison of hashes, as `--at` does, so their last steps are checked too. `--unchecked` stops that (N89).
- `rewind` no longer deletes another world that has the name of its spare or its trial, and `backups` lists unopened worlds with such names. It deletes with the new `?idle_at=N`, so no write is lost with a spare, and a status says whether the world is `paused` (N90).
- `sql` and `export` refuse `--archive`, `--life`, `--data` and `--unchecked` without `--at`, and `fork` refuses a `--life` that is not the live world's. They used to answer from the live world (N91).
- `replay` finds no false differences in a rewound world's pause, or with `--to` in the middle of a tick. `history` shows a rewind's opening as `(restore)` (N73).
- A fork, a restore or a rewind is placed by its whole size from the start (U9).
- A running node no longer cuts a log segment short while `fork --data` or `rewind` is reading it, and one that it removes just then no longer makes them fail (N37).
- Publishes and imports that the primary has no room for yet wait for it. Several at once could take five seconds each (N43).
- Calls are no longer refused as `overloaded` because two copies are still compiling a world's first module (N44).
- A copy that has lost its proven snapshot takes the archive's, and the log since, if no peer has one. The world no longer waits for an operator then (N28).
- Large inputs and entries are not sent between nodes again while a copy is on its way, and heartbeats, reads and elections wait for a slow link. A keyed request of over 64 KiB
  first asks for its receipt, so its retry does not cross the link again (N49).
- Large publishes and imports no longer hold up other worlds while they cross a slow link between nodes (N67), even if those have large inputs too (N82).
- A publish or a restore that was slow to compile asks again at once for what its node has dropped, and no longer gives up with `unavailable` (N54).
- If that log is more than `--archive-backlog-bytes`, the copy runs it a segment at a time and makes the snapshot again, so no node needs memory for all of it (N28).
  It takes nothing from an archive of another history, even one that is put in place meanwhile.
- A replica of an idle world follows a new primary to a later life of the archive (N102).
- Entries that a node has found in the archive since it started no longer count against `--archive-backlog-bytes`. They could make a node give up the few that it lacked (N100).
- A copy is rebuilt over a slow link between nodes. A link on which bytes move is alive, and sends no faster than its path carries, so nodes that share the path stay in touch (N36).
- A snapshot that has outlived its log, and whose manifest has a bad sector, is set aside. It kept the copy from ever being made again (N38).
- SQL compares a number with an `f32` truly, takes integers of any length, and takes `$1` wherever a constant may stand. By PostgreSQL's protocol, text with a NUL is an error and is not cut short (Q13).
- All that waits to be sent to clients has [one room](../../docs/reference/limits.md#shares-of-memory) on a node, with a share for each address or token. A view or an answer that does not fit is refused, to be asked for again (S6, S19).
- A query stops when its client goes. The guests of an address share an allowance for reading, and no address or token has more than half of the threads for it (S16).
- Worlds [stop growing](../../docs/reference/limits.md#neighbours) as they near 75% of a node's `--memory-mb`, whatever their quotas add up to. An upgrade fails if its new tables and indexes do not fit there beside the old (K32).
- `reprise import` writes a file [wholly or not at all](../../docs/operate/backups.md#tables-as-files). One whose rows pass 256 MiB needs `--piecemeal`, which imports it a MiB at a time as before (N23, N45).
- The guests of an address have [one share](../../docs/reference/limits.md#shares-of-memory) of a world's keyed receipts, and of the sessions that are left behind (S17).
- An HTTP call without an `Idempotency-Key` needs no [room for a receipt](../../docs/reference/limits.md#shares-of-memory), and small keyed calls may borrow memory that the nodes can spare (N31, S17).
- `WorldDown` rings when the nodes of all a world's copies are down, and `WorldShortOfCopies` counts only voters (U8). Load the new `deploy/alerts.yml`.
- Given several URLs, the command line passes over a node that is paused, also after a redirect or in the middle of a command (C17). It waits for an answer that keeps coming.
- A query costs the same whatever it guesses about hidden rows (N26). Nodes keep a second copy of the indexes of a table under a rule such as `cloak <> 1`, and build it when a copy starts.
  **Check the [indexes](../../docs/guide/sql.md#who-sees-what) of tables whose rule differs from player to player:** without one on `owner`, or whatever it tests, a query reads the whole table. Some live joins with such a table are followed as subqueries. Both are the known issue N50.
- A crowd keeps its live joins under a rule with a subquery through an upgrade or a failover, and its joins by a column that is not unique under a rule like `cloak <> 1` (N50).
- Looking up a key under a rule that has a pattern, or that tests a column after a list of texts or structs, is charged for, whether or not a row is there (N6).
- Under a rule such as `cloak <> 1 AND owner <> :caller`, a hidden change no longer does free work for each guest who has guessed its value (N5).
- A change to a hidden row no longer finds live queries by their viewers' own conditions, so neither their being closed nor a resume's cost tells what is in it (N5).
- Live queries are given up on as soon as a ration runs out, and no longer after the batch, which may yield 16 million updates (Q6). Their cost is added up by address and by player, so
  those who spread it over many queries are closed, and not those who share one costly query (Q10).
- A node's live queries share a part of its memory, and a change of view that would pass its party's share is `throttled` (Q7). The guests of an address share one allowance of queries that no index serves.
- A query's JSON of over 1 MiB, and a reducer's large result, are given room before they are written, so answers that are refused no longer take a node's memory (S4).
- A view actor that is behind because of updates closes those who get most, and takes changes of view a few at a time (S15). Writes that are taken back count towards replacing its copy of the rows (K32).
- Clients give [`?minor=1`](../../docs/reference/protocol.md#minor-versions) when they connect. One that does not, and reconnects, has its first calls refused: with `outdated_client` if their bytes also fit a form that the reducer had before an upgrade,
  and with `unavailable` if it may have seen a schema of which the world has no record (X1). A program that opens the sockets for a `Core` should add `?minor=1` itself, and match the new `Event::QueryLost`.
- Such a client's first call is not refused for its having resumed its session, as in a rolling restart. The earlier TypeScript client, which checks its own calls, has none refused, and nor as a rule has the C# one (N53).
- Such a client is also sent all its rows when it resumes, with the events that it missed, and is told that its view was reloaded. Ours reconnect and reload if a resumed view cannot be loaded beside itself, and empty it while that is refused too (N7).
- A view that the rows do not allow for now, such as one whose sum does not fit, is refused with `throttled` when it is resumed, so clients ask again and no longer lose it (Q9). Such a sum, or a subquery
  that finds too much, is also `throttled` in a connection's first view.
- Such a query, or one that has grown too large, no longer holds up the rest of its view or has it lost. The node names it with `Spoilt`, and the clients go on without it, report `QueryLost` (`onQueryLost` in TypeScript)
  and bring it back when it loads (Q9), within half a minute however many there are (N70).
- The same holds for a restored view that does not fit its player's share of the queries that no index serves, and a query that is in a view twice counts once (N76).
- The members of a group are bound afresh together when someone joins or leaves it, and are no longer closed for that (Q11).
- `restore` says that the new world runs the module of its moment, and the story of time travel publishes the fix to it (F2).
- The binary of a cluster from before format 4 can restore a world that had players in it into a new cluster (D6).
- Floats go through HTTP calls, `sql`, `export` and `import` bit for bit (C4). A number that is too large for its float, and text with half of a
  surrogate pair, are refused and no longer changed (C20).
- Run `reprise generate` again, and build games again, for these. Rust's old bindings do not compile with the new `reprise-client`.
  - TypeScript no longer draws its session's nonce from `Math.random` (C14), and `filter` compares structs, variants and lists by value (C18).
  - A client whose table has another primary key closes with `outdated_client` (C12). A typed join keeps to its partner's order and limit (C13),
    and gives each row once when it is asked once (N2).
  - Rust's `on_row` and `reprise subscribe` follow a table that gains a column (C15). A callback that throws stops nothing else (C19).
  - Bindings work for an enum with the variants `Value` and `Payload`, a column named after its table's class, and one named `__proto__` (C23).
  - A client whose session has expired loads its view again, and so follows a cluster that has been founded again (N1).
  - A game hears of its calls in their order, even across a change of node (K33). One node with a wrong calendar no longer ends a client (C16).
  - A view that no node has room for can be changed, and is emptied until one has, if it holds a reply back after ten seconds of refusals. A time-out always holds (C9).
  - Large calls and views get through a slow link (C5, C6, C7), and a C# game that does not pump stays connected (C21).
  - So does a large module or a step of a restore: an HTTP body that keeps arriving may take over a minute (N32).
- A node whose calendar is wrong no longer issues passes that have expired already (N20), or turns good ones down at a hello, while it hears two peers.
- A node keeps a client whose link is moving, and tells it so: it sends `Pong` unasked while a frame arrives, and large frames in pieces to a client that
  asks (C5, C6, C7). Large queries that are asked together are all answered (C8). TLS records to clients are 4 KiB at most.
- `reprise import` and `reprise call` say when they do not know the outcome, and `call` shows the key that repeats it (D13).
- A seed of `reprise sim` gives the same run whichever compiler the machine has, and the bundled workloads need none (T1).
- A module that an earlier release took, and whose frames are larger than they weigh, fails as `TooDeep` and no longer stops its world (X5).
- An old log in which a call met an upgrade with a large default is replayed without keeping the rows that pass the quota (S2).
- A quota and `used_bytes` count indexes (X14). A caller who leaves many unacknowledged answers behind is `overloaded` (S3), and the room for the
  receipts of HTTP calls is a sixteenth of the quota, of which guests have a part (S17).
- Receipts expire even if every primary is restarted within ten minutes (K34).
- Overdue timers in several tables that set each other no longer starve the rest (X10).
- A migration function can convert a row of over 64 KiB (X13).
- A hello's `attachment` may have all 64 bits (U11).
- Small worlds keep less history for resuming views, and [the sizing table](../../docs/operate/operations.md) counts what a copy takes beside its rows (F1).
- Caps and placement count what copies take beside their rows, and a world is not created on nodes that are full of them (F1).
- That refusal is `too_large`. A rewind that lacks room is refused before it deletes anything, and is refused nothing for want of room afterwards (F1).
- A node's log and the directory keep only the runs of deleted worlds' ids, and nothing for each (D10).
- The metrics no longer keep a deleted world's meter and its counts of warnings (D10).
- A node that restarts just after a world's deletion no longer logs that the world has stopped (D10).
- `./x fuzz` runs again, and no longer takes news of a lost node for a bug (S22).
- The README lists the [known issues](../../README.md#known-issues), and `./x known-bugs` shows them. [docs/reference/promises.md](../../docs/reference/promises.md) lists every promise.
- A world of a name that has been used before begins at a high position, as a restored one does, and so may one of another name by chance. After
  `recover --accept-loss` a world's position leaps and its sessions end. A world that had a loss accepted before this release does so once, at the upgrade.
- A restore, a fork and a rewind keep idempotency keys, and never take the position or the time back. They send a new kind of step, which older nodes refuse.
- A new or restored world begins at the cluster's revision, even while a node is down.
- Founders that are all empty no longer found a cluster that any of them has known (K22). To [found it again](../../docs/operate/backups.md#when-the-whole-cluster-is-gone) on the same machines,
  start each once with `--found ID`, as its log says. A first start is as it was. A founder writes a small note beside its secrets. Add `found = "never"` to each founder's file.
- `world delete --force` is refused while two of the world's voters are out of reach and have not been declared lost, since they could go on serving it (N10).
- A tenant's restore can no longer move the position of a world of another name, and one that could not go beyond the old position is refused (N13).
- Snapshots whose log is lost are set aside, and not erased, if the cluster may have gone on without them (N11).
- A node that was started on the wrong folder takes its own back as after a reboot, if it has promised nothing meanwhile (R13).
- `recover --accept-loss` gives a world that has one copy left a second, and revives a directory that has only learners (R18).
- A node whose folder is from an earlier founding of the cluster is refused. Founding a cluster takes half a second longer.
- A copy of a mark vouches for nothing, and a `--mark-dir` that is on a disk no longer holds the mark itself. The first start after this upgrade counts as a reboot.
- After an accepted loss, or when every disk has gone back, a world goes on in a new life of [its archive](../../docs/operate/backups.md#when-the-whole-cluster-is-gone), named `NONCE-ERA` or
  `NONCE-ERA-BRANCH`. The archive used to keep the history that was given up, and drop the new one.
- The archive's alarm rings whenever the world could not be restored from it, and files that have gone are sent again. A busy world's snapshot always arrives, and
  voters that restart while the directory is down go on archiving. `archive.life` in a status is null until the directory has named it.
- A copy with a hole in its log no longer leaves a gap in the life that an archive begins after an accepted loss (N60).
- A copy that has fetched a snapshot tells its primary at once, and so no longer chases one that trims often (N65).
- A copy takes no snapshot from a founder that was put back to its time alone, or from any other peer of another history (N85).
- A damaged snapshot is replaced without first finishing one that builds on it (N69).
- A committed change of seats no longer takes room from the entries that are not yet committed (N78).
- The switch of an upgrade no longer stops a world to index the visible rows of a table with a rule. The steps do that, so there are more of them (N75). Before revision 5 it still may (N93).
- An upgrade fails if its nodes have no room for the indexes of visible rows that it makes. Rows that stop being hidden can still take that room (N94).
- A `LIKE` in a live query counts as 16 of a player's 32 comparisons, as documented, and not as 17 (N79).
- A new snapshot no longer hides from the alarm that the archive has lost files (N17).
- Clients load a resumed view again within half a minute, missing no event, so it does not keep a row from a corrupted copy that was never caught (N7).
- A bit that flips in a copy's counts of votes and acknowledgements ends its process, before it can commit or elect anything (N8).
- A copy that runs a call differently is caught even if that leaves only an event, an acknowledged reply, or a row that is then overwritten (N27).
- Live queries are audited. If a bit has flipped in one's plan, its indexes or its totals, the copy is rebuilt and its views are loaded again (N8).
- With two full disks a call is refused with `disk_full`, also once the primary has stepped down (P7).
- An unreadable `aborts` or `node.json` no longer keeps a node from starting (N14).
- A copy that its process cannot run no longer keeps every entry: it stores a peer's snapshot and trims its log (D9).
- A staged publish no longer passes over a panic that a restart has wiped from one copy's log (U5).
- The alarm rings if the archive loses pieces of its newest snapshot, which are then sent again, or loses what any copy last found there (N17).
- It also rings if the archive was emptied while every voter was down: a copy now keeps what it last found there in its log (N17).
- The archive gets the entries from before a hole in a log, even if no copy needs to fill that hole (K24).
- A log file from a history that the node abandoned no longer passes for a damaged one of the same name (K23).
- A copy that is moved away while the archive is failing stays until that has its log, and a gap that is found later raises `ArchiveGap`.
- Calendars that leap ahead no longer expire backups. A little more than the retention is kept.
- An archive in a folder can be read only by the user that the nodes run as, and repeats a sync that has failed.
- `--at` gives just what was asked for, or fails: for a position of another life, a time after the recording's last transaction, or a time with an offset. It is checked against
  the next logged hashes. `--data` fails if it would leave out inputs that may have been acknowledged, and `--unconfirmed` runs them.
- A damaged life is never passed over for an older one, and `reprise backups` lists the rest. A restore that was cut short can be run again. `fork` checks the live world's hash.
- `bisect --until` holds for a total that is text, `fork --data` no longer races its node, and `--data` raises its limit on open files.
- A world's status shows its `nonce`, and a request may [name it](../../docs/reference/http.md#which-world). The commands do, so one that arrives late cannot touch a later world of
  the name. `fork` and `rewind` refuse the archive or the folder of any other world.
- Deleting a world first ends it in its own log and completes its archive. If it has no primary, or its archive is failing, that now takes
  `world delete --force` (`?force=true`).
- `rewind` wants `--accept-loss` if a copy that has been removed may have run further.
- A client whose world has been deleted closes with `unknown_world`, if no world has taken the name within ten minutes.
- A node no longer keeps a deleted world's executor or copy in memory, and counts its schema against the cache of unused modules.
- Inputs and log entries have checksums from where they are made. A node exits if an entry in its memory fails its own, and the
  primary logs the error `corrupt_input` when it drops an input. New entries are 16 bytes longer, and older releases cannot read them from an archive.
- The audit, and a snapshot's reading back, cover the module, its schema, sessions, receipts and an upgrade's module. The audit also covers the view actors' rows.
- When a copy is caught wrong, views are not resumed from before then, and connections that had resumed a view are closed with `unavailable`. That takes one position.
- An issued token's calls are charged for their time, so a deep pipeline of slow ones can be `throttled`. It may have 1 s of budgets in the log, and not 8 s.
- A module whose frames could overflow the native stack is refused with `bad_module`, and from revision 5 a frame also weighs [its joins](../../crates/sandbox/README.md#depth).
- `too_large` is new for a step of a restore with over a million rows, a restore with more players than its quota has room for, and an import that replaces over
  256 MiB. An issued token with over 64 MiB of inputs waiting on a gateway gets `overloaded`.
- An upgrade fails as soon as a call's rows take it far over the quota, or take its functions over a second to convert.
- A node starts a thread in place of one whose world overruns its turn, and compiles at most two modules from its logs at once. A deletion interrupts any module.
- A visibility rule is tried before a player's own conditions, and `EXPLAIN` shows a player nothing of what a rule's subquery finds.
- Patterns, long conditions and joins of large rows [count for more](../../docs/guide/sql.md#cost) against a query's budget, however their rows are found.
- A subquery before `BETWEEN` counts twice. A query's plan, and a view's plans together, [have bounds](../../docs/reference/limits.md#queries-and-subscriptions), beyond which they are `query_too_costly`.
- An issued token's WebSocket is closed with `unavailable` when its node has not reached the directory for ten seconds. History, a PostgreSQL cursor and
  a large body are checked against the directory too.
- A large transaction in `GET /v1/worlds/W/history` is cut down, and has a new field `omitted`.
- A call that its session acknowledged on an earlier connection is refused as `malformed`. It was never answered.
- `.reprise/dev.json` counts only if the user owns it, and only for the URL, the token and the world.
- A call never runs under a module that would read its arguments or give its result otherwise. Over HTTP it is packed again, and over a WebSocket it is refused
  with `outdated_client`. Clients say `Adopted` when they have read of such a change. An older one has its first calls of a changed reducer refused, and is then reconnected.
- A retry with an `Idempotency-Key` gets its first outcome and value, whatever an upgrade has done to its reducer or table.
- So does the retry of a publish, after a later upgrade.
- An upgrade that changes a table's keys waits for the jobs that are part way through it. Changing only the ceiling runs no upgrade reducer.
- A scan gives each row as it is when it is reached, and leaves out those inserted meanwhile. Build a module again to get this.
- `reprise replay` follows renames, and names what it could not compare, which fails `--expect-same`.
- A timer that sets itself again survives in a world over its quota, and one that keeps writing its old due time back no longer starves the others.
- A paused world runs no `connect`. `end_sessions` ends a session whose player has been offline for a while.
- A staged publish sees a canary's panics however much the module logs.
- `./x fuzz` runs again, and no longer takes news of a lost node for a bug (S22).
- The README lists the [known issues](../../README.md#known-issues), and `./x known-bugs` shows them. [docs/reference/promises.md](../../docs/reference/promises.md) lists every promise.
- `reprise recover --accept-loss` asks every listed node first, and refuses unless each has answered or been declared lost (R2, K21). It goes on from the last state
  that can be run (R11), revives a cluster of one node, and says what each other world lacks (R18). `POST /v1/accept-loss` is now only a step of that command,
  and `POST /v1/worlds/W/accept-loss` is gone.
- Accepting a loss in the directory revokes every issued token, and later worlds and nodes get ids from 2³² on (R5, R6).
- What an accepted loss gives up is [set aside](../../docs/operate/recovery.md#what-is-set-aside), and is neither erased nor loaded again (R7).
- `reprise node lost` takes the id of a retired node (R12), and no longer mistakes a retired founder for its namesake (R9).
- `./x chaos --lives` plays in one name while its worlds are deleted, restored, rewound, lost and upgraded. The fault test counts a hang from the last mending (T2).

### Before those

- `reprise node --view-actors N` sets how many threads a busy world may use for its views. `reprise_queue_length` has a new queue, `views`.
- `reprise node --write-delay-ms` is now the longest that an update waits, and its default is 36. The wait follows the node's load.
- A node sends WebSocket pings to clients that it is writing to. One that answers over a second late gets fewer, merged updates.
- `./x bench share` is gone: use `--generators`. `transfer` reports `best_per_s` in place of `most_per_s` and `most_misses`.
  `misses` includes watchers who never saw an action, and `longest_stall_ms` is the worst node's.
- `#[reducer(background)]` declares a timer that may wait. It is trigger 9 in a schema, so a module that has one needs clients of this release.
- A session that has lately had 16 calls in flight waits where it was refused as `overloaded`. Its socket is left unread until there is room, and it
  is sent `Pong` unasked meanwhile.
- A `Nodes` message whose first URL appears in it twice [invites](../../docs/reference/protocol.md#sessions) the client to move to that node. The three clients do so, and
  report a disconnection and a connection. They no longer move by themselves to a node that is new in the list. Older clients work as before.
- SQL has subqueries, also in visibility rules, and `LIKE`. A one-off query has `GROUP BY`, `MIN`, `MAX` and `EXPLAIN`. A live query
  may have `ORDER BY … LIMIT`, and may name columns or totals. For those last the [protocol](../../docs/reference/protocol.md#views) has results,
  which an older client cannot read; it meets one only if it asks such a query, which was `bad_query` before.
- Revision 4 adds the imports `scan_box` and `count_range`, which the module SDK has as `within`, `count_rows` and `count_up_to`.
  A module that uses them, or a subquery or `LIKE` in a rule, is `unavailable` to publish until the cluster is at that revision.
- Revision 3 gives each caller a share of the room for HTTP calls' receipts, beyond which their calls are `throttled`. Large unread
  answers have shares too. A reducer's result that would be over 8 MiB as JSON is `null`, beside a new field `omitted`.
- A query whose result would be over 64 MiB as JSON, and over eight times its packed rows, is `query_too_costly`. So is an issued token's
  query that reads far more rows than its world holds. An import whose rows pack to over 20 MiB is `too_large`.
- A connection is closed with `too_slow` once 16 MiB of changes, or 4 MiB of refusals, wait for one write. An HTTP answer that is left
  unread for 20 s is dropped. One player may have 16 connections by PostgreSQL's protocol.
- `reprise fail-input` and `POST /v1/worlds/W/fail-input` are gone, and no node sends the error `condemned`
  any more. Use [`reprise rewind`](../../docs/operate/recovery.md#a-poison-input). A copy's status has a new field, `stop`.
- `reprise rewind` fences the world before it deletes it, and has a new flag, `--cancel`. `PUT` and `DELETE /v1/worlds/W/fence` are new, and so is
  `is_fenced` in a status's `stop`.
- `reprise recover --accept-loss` counts a read copy's log, and needs two copies that answer.
- The archive's format is now version 2. Restore an older archive with `reprise restore` of the release that wrote it.
- A live query that is too costly to follow closes its connection with `throttled`, and a view that changes too fast to load is
  refused with it. A table with no room for another unindexed live query gives `overloaded`. All three were `query_too_costly`,
  which clients take as final.
- A player's one-off query may take 8 MiB of memory, and an administrator's 128 MiB. Both could return 64 MiB.
- An issued token has a ceiling, 10 ms unless `reprise token issue --ceiling-us` gives another, and may have a `--quota-mb`.
  A publish or a restore over the ceiling is `forbidden`. `POST /v1/tokens/NAME` takes `ceiling_us` and `quota_bytes`.
- An issued token may create a world only while it is for fewer than 100, or `--max-worlds` (`max_worlds` over HTTP).
- `reprise quota` sets the quota of a name, which outlives its world. It now needs the directory to be serving.
- A module that takes too much time or memory to compile is `bad_module`. A node must be able to start its own binary as a child process.
- `reprise cluster rotate` replaces the secrets. During a rotation their file has a further field, `also_accepted`.
- The CLI escapes control characters in what it prints. Its JSON has the same values as before.
- Data folders are in format 4. An earlier one is refused, and is [restored from its archive](../../docs/operate/backups.md#data-folders-from-before-format-4)
  with the release that wrote it.
- `reprise node --vouch` is gone. `reprise node lost NAME` takes its place, and needs no restart. `reprise recover --accept-loss` revives a
  world that has two harmed copies. The role `suspect`, in a status and in the metrics, is now `recovering`.
- The messages between nodes have changed, so a cluster cannot be upgraded to this release one node at a time.
- A receipt's ten minutes count only the time in which its world serves, so an `Idempotency-Key` may be remembered for longer than before.
- `reprise node` has a new flag, `--snapshot-scrub-ms`.
- A node sends WebSocket pings to a silent client, and closes the connection if it sends nothing for 12 to 15 s.
- `connect` also guards a player's calls and queries over HTTP and PostgreSQL's protocol. That run is rolled back.
- The module SDK has `tx.session()` and `tx.end_sessions(player, reason)`. `TestWorld` makes a connected
  player's calls in their session, and has `is_connected`.
- No client reports a call as `superseded` any more. One whose refusal was lost is refused with `unavailable`.
- A step of a restore that opens the world lists each present session's id beside its identity.
- In generated bindings, each reducer's structs and enums are named after that reducer. Code that used one
  reducer's type for another's must use the new name.
- `reprise build PATH --out FILE` is new. Modules are built under `target/modules/HASH`, apart for each project.
- A new project commits `.reprise/sdk`. In an older one, replace `/.reprise/` in `.gitignore` with
  `/.reprise/*` and `!/.reprise/sdk/`.
- Calls are [scheduled by measured time](../../docs/reference/limits.md#taking-turns). A costly call now waits for up to a second before it
  is `throttled`, and the message of that error has changed. A player's session may have 1 MiB of calls unanswered.
- In a world's status, each item of `throttled` has `throttles` in place of `bars`, and no `cause`. The metrics
  `reprise_reducer_throttles_total` and `reprise_caller_throttles_total` count refused calls, and no longer bars.
- The formats of the log, of snapshots and of messages between nodes have changed.
