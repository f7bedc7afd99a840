# N30. Much is not defended against, with no argument that it cannot be

**Three items of LIMITS.md are still open.** The others each have a fix or an argument.

**How it showed.** By reading the lists of that name in [LIMITS.md](../docs/LIMITS.md#what-is-not-defended-against) and [SECURITY.md](../docs/SECURITY.md#what-is-not-defended-against).

**Cause.** Each item has its own. Some cannot be helped, such as guests who look just like honest ones. Others are choices, such as an account's window of 128 ms, or a queue for each reducer.

## LIMITS.md

**Fixed.**

- *Guests who read slowly shrank the room for everyone's large answers.* Those who are not guests now have an eighth of it, however full guests have made it (`actor/src/room.rs`). The test is
  `guests_who_read_slowly_leave_room_for_an_accounts_large_answer`. The cost: the room can be an eighth larger. Among guests, those who hold most already give way, and a hundred who read slowly look like a hundred on poor links.
- *Ten reducers that looped took ten times what one did.* A call that uses up its budget now costs as many times more as there are reducers that have lately looped, so they have one queue's credit between them.
  The test is `ten_reducers_that_loop_take_no_more_than_twice_what_one_does`. In the scheduler's model, 100 accounts that loop in ten reducers took 74% of the thread, and now take 25%.
  The cost: it takes longer for each of them to have had its first turn, and until then they look like any newcomer. So 12 of the 99 honest newcomers to *those* reducers were throttled in the first 2 s, and none later. With 1,000 accounts, 51 of 495 were in 10 s. Before, only one was, but the thread was 97% full and calls waited a second.
  The multiple stops at 2 s, since someone must get a turn to show that a reducer has recovered. Reducers that are costly and do not loop keep a queue each, as an honest game's must.
- *No one paid for a costly `disconnect`.* It mostly runs in a tick, long after the connection has gone. The executor now reports such runs, and one of over 0.4 ms of metered work is added to the price of the next arrival of that player, and of a guest's address.
  The tests are in `scheduler/tests/returns.rs`, and `guests_whose_disconnect_loops_are_throttled_as_they_come_back_and_other_addresses_are_not` on real nodes.
  The cost: where `disconnect` takes 1 ms, and some 300 guests of one address leave together, the next may be throttled until that is paid. One who never comes back pays nothing, and nor does the address of a guest who was silent for 100 s.
- *A guest was new again on each connection.* The primary now remembers for 100 s who has passed probation (`scheduler/guests.rs`). The test is `a_guest_who_has_passed_probation_is_not_new_on_the_next_connection`.
  The cost: by calculation, one connection can keep about four identities in good standing, where it kept one.

**Other bugs.** The memory of views is [N33](bug-N33-many-addresses-fill-the-rooms-of-views.md), which is partly fixed.

**Open.** Each has an expected failure.

- *An account spends its whole window on calls that loop, and holds up the world for 128 ms* (`an_account_cannot_save_up_to_hold_up_its_world`). Two fixes were tried in the scheduler's model, with commits of 4 ms.
  A window of 48 or 32 ms only scales the wait, to 53 or 37 ms. It cuts one pipeline from 30,000 calls a second to 11,600 or 7,800, and `deep_pipelines_keep_the_thread_busy_and_its_backlog_short` fails with either.
  A rule of execution, which skips an account's further calls in an entry once one has used up its budget, cuts the wait to 8 ms. But calls that stop at 99% of their budget bring it back to 133 ms.
  No rule of the scheduler alone can do better. Until they have run, the calls that loop are in every byte those of an honest pipeline, and what is logged must run. What is left is to put off calls that have been logged, by their caller's metered work over several entries. That needs new replicated state, and was not tried.
- *A guest who loses both their node and the primary is new again* (`a_guest_who_has_passed_probation_is_not_new_after_losing_their_node_and_the_primary`). That is what is left of the fix above. Only those two knew, and the log holds neither addresses nor time played.
  To let everyone pass who resumes a session would give an account to each session that one guest had left behind. A fix needs a new field in the world's sessions, or a new kind of token.
- *A change waits while a view is planned* (`one_large_change_of_view_does_not_keep_the_worlds_changes_waiting`, in `node/tests/views.rs`). The parts were timed, in a debug build on a busy machine, and no fix was built.
  Slices of whole queries would not do: one query of 11 kB took 58 ms to open and 58 ms to load, and *closing* a view of long lists took about as long as opening it, 0.1 s.
  A job cannot do it either, since it is the view actor's own indexes that change. A fix must choose a query's anchors in a job, and then enter and remove them in slices, with the feed half entered while changes pass.

**No fix, or no promise broken.**

| Item | Why |
|---|---|
| Guests' identities are free, and limits multiply with addresses | A guest at a new address, who has done nothing yet, is in every byte an honest newcomer, whose call must be let in. What it costs is known only once it has run |
| New guests wait along with a hostile one at their address | The hostile one can take a new identity for each call, and is then the same as they are. What lets them in lets it in |
| `connect` runs before each HTTP request | Promised: a player cannot call or read once `connect` turns them away (SEC-4), and any transaction may change its answer. It is charged to the caller |
| A slow disk or link makes calls wait long | Promised: "Waiting for the log, or for a stalled machine, throttles no one" (LIVE-18). The queues keep their bounds |
| A token's worlds can fill a node | The operator granted that memory, and the node cannot make more. Caps stop the largest worlds first, whoever's they are, and nothing is lost. A grant that fits the node prevents it |
| A token's many modules wait for a compiler ahead of another world's; its many busy worlds slow the others; two tokens' long queries keep a third's waiting | What is promised is that *one* world does not hold up its neighbours (LIVE-17). Each of these gets no more than a world's or a token's turn, everyone's turn comes, and the operator chose how many there are |
| A call of 1 s can change 1 GB | A failed call must leave no trace (promise 7), so the old rows are held until it ends. The ceiling is the operator's grant, and a token cannot raise it |
| Under revisions 1 to 4 a call is converted whole | Promised: the past is replayed under the rules of its day (UPG-9). New logs do not do it |
| Thousands of guests fill a room for receipts | A receipt may not be taken back for ten minutes (RUN-2), so no one can give way. Each of those guests looks like an honest caller, and accounts have room that guests cannot take |
| A player's changes have a wide join's watchers disconnected | The changes are committed, and a view must show them all (promise 9). If that takes more time than there is, either these watchers are closed or everyone on the view actor falls behind without bound. They come back, as is promised (VIEW-16) |

## SECURITY.md

**Fixed.**

- *A flood of handshakes on the peer port.* The replicator accepted for as long as connections came, and gave each a TLS handshake, so a stranger could keep it from every world. It now takes
  16 in a turn, and grants 100 handshakes a second to all the addresses that no node has proved itself from (`server/src/peers/strangers.rs`). The test is
  `a_flood_of_strangers_gets_few_handshakes_and_does_not_keep_a_peer_from_returning`. One address, or one IPv6 /64, gets an eighth of them, since it could
  otherwise take all, and keep a restarted node from its peers (`a_flood_from_a_few_addresses_leaves_a_new_node_every_dial`). The cost: during a flood from eight or more, a node that is new to a process may have to dial several times.

**Other bugs.** That nodes trust each other is [N25](bug-N25-any-node-has-everything.md), and the hint in a query's cost is [N26](bug-N26-hidden-value-by-cost.md).

**No fix, or no promise broken.**

| Item | Why |
|---|---|
| The compiler's process is no jail | Its output is machine code that the node runs in its own process. A module that took the compiler over would write what it liked there, so a jail would stop nothing. The bounds that are promised, on time and memory, are kept |
| Folders and archives are not encrypted | Nothing promises it. A node must restart unattended, and an archive be restored with the cluster gone, so the key would lie with whatever reads the data. That is what the disk's and the store's own encryption give |
| A flood from many addresses | Each stays within what an honest player sends, so a node cannot tell it from a crowd that it must serve. And a link that is full drops packets before any node sees them |
| A flood from one address, behind a proxy | The node sees only the proxy's address. A header that names another is the client's own word, unless the proxy is set up to check it, and then the proxy can apply the limit |
| Players learn the names and columns of private tables | What is promised hidden is rows. The schema is part of the welcome, by which released clients check their bindings and number the tables, and those must keep working |
| Positions show how busy a world is | Promises 5 and 9 are stated in positions that clients see, and promise 4 has them the same on every copy |
| What a reducer returns or says goes to its caller | That is the promised outcome. A reducer may read every row, and only the game knows which of its answers are secrets |
| A token that only reads runs `connect` and `disconnect` | MODULES.md promises them for each session, and games count sessions by them. The token chooses no reducer and no argument, and the module's own code decides what they write. Over HTTP or PostgreSQL's protocol it has no session |
| Any web page may read the answer to a `GET` | A token is never a cookie, so a browser adds none, and a page gets only what its own token allows. Without one that is the probes, which are promised to anyone |
