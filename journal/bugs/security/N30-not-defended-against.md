# N30. Much is not defended against, with no argument that it cannot be

**Five items of LIMITS.md are still open, four of them in part.** The others each have a fix or an argument.

The prices and surcharges below are those of [the first scheduler](../../decisions/scheduler.md). [Fair queueing](../../decisions/fair-queueing.md) has pauses in their place, and the same tests pass and fail.

**How it showed.** By reading the lists of that name in [LIMITS.md](../../../docs/reference/limits.md#what-is-not-defended-against) and [SECURITY.md](../../../docs/operate/security.md#what-is-not-defended-against).

**Cause.** Each item has its own. Some cannot be helped, such as guests who look just like honest ones. Others are choices, such as an account's window of 128 ms, or a queue for each reducer.

## LIMITS.md

**Fixed.**

- *Guests who read slowly shrank the room for everyone's large answers.* Those who are not guests now have an eighth of it, however full guests have made it (`actor/src/room.rs`). The test is
  `guests_who_read_slowly_leave_room_for_an_accounts_large_answer`. The cost: the room can be an eighth larger. Among guests, those who hold most already give way, and a hundred who read slowly look like a hundred on poor links.
- *Ten reducers that looped took ten times what one did.* An account that has looped before now pays a surcharge for each other reducer that has lately looped.
  The test is `ten_reducers_that_loop_take_no_more_than_twice_what_one_does`. In the scheduler's model, 100 accounts that loop in ten reducers took 71% of the thread, and now take 15%.
  A first fix raised the reducers' usual cost instead. That throttled 12 of 99 honest newcomers, and one who looped once by accident. So now no one pays more until they have looped, nor for their first time
  (`reducers_that_loop_for_some_are_not_shut_for_others_and_all_recover`, `one_who_loops_once_by_accident_pays_nothing_for_a_vandals_reducers`).
- *No one paid for a `disconnect` that loops.* It mostly runs in a tick, long after the connection has gone. The executor now reports such runs, and one that uses up its budget is added to the price of the next arrival of that player, and of a guest's address.
  The tests are in `scheduler/tests/returns.rs`, and `guests_whose_disconnect_loops_are_throttled_as_they_come_back_and_other_addresses_are_not` on real nodes.
  The cost: in a game whose `disconnect` loops for everyone, a crowd that leaves one address keeps new guests there out, for up to about half a minute by calculation. One who never comes back pays nothing, and nor does the address of a guest who was silent for 100 s.
- *A guest was new again on each connection.* The primary now remembers for 100 s who has passed probation (`scheduler/guests.rs`). The tests are `a_guest_who_has_passed_probation_is_not_new_on_the_next_connection`, and `a_guest_who_has_passed_probation_is_let_in_at_another_node_while_their_address_is_throttled` on real nodes.
  At first that could move a guest to another account while their calls waited, so that later inputs overtook them. It now waits until none does (`a_guests_inputs_keep_their_order_as_they_pass_probation_elsewhere_or_that_is_forgotten`).
  The cost: by calculation, one connection can keep about four identities in good standing, where it kept one.
- *A change waited while one view was planned.* A view that is more than a lap's work now has its feeds held early, a slice in each lap, as if someone else watched them. It is then opened in one step, which is cheap, so its client sees one swap.
  It is closed in slices too (`views/src/watches/slices.rs`). And the planner no longer sorts a long list again for each condition beside it (`plan/values.rs`).
  The tests are `one_large_change_of_view_does_not_keep_the_worlds_changes_waiting`, and those in `node/tests/views/slices.rs`.
  In a debug build, opening took 45 ms of processor time for 110 long lists, and up to 350 ms for queries with both lists and 62 conditions. The longest turn in eight such views is now 12 ms.
  The cost: a large view takes a lap for each slice, with the world's changes between them. One whose indexes are slow to choose is always loaded by a job.
  If more than a slice of its feeds are given up on while it is being opened, it is `throttled`, and the first is named as spoilt.
  At first a large view waited until no other was being closed, so a crowd that kept ending views could keep it out. It now waits only for those that ended before it came (`a_large_view_waits_for_those_that_ended_before_it_…`).
  The old test of a flood now has views that are opened in slices, so `a_flood_of_smaller_views_…` keeps the laps tested.
  A view that has ended counts as its guest's memory until it is closed (`views_that_a_guest_ends_fast_…`).

**Other bugs.** The memory of views is [N33](../queries/N33-many-addresses-fill-the-rooms-of-views.md), which is partly fixed.

**Open.** Each has an expected failure.

- *An account spends its whole window on calls that loop, and holds up the world for 128 ms* (`an_account_cannot_save_up_to_hold_up_its_world`). Two fixes were tried in the scheduler's model, with commits of 4 ms.
  A window of 48 or 32 ms only scales the wait, to 53 or 37 ms. It cuts one pipeline from 30,000 calls a second to 11,600 or 7,800, and `deep_pipelines_keep_the_thread_busy_and_its_backlog_short` fails with either.
  A rule of execution, which skips an account's further calls in an entry once one has used up its budget, cuts the wait to 8 ms. But calls that stop at 99% of their budget bring it back to 133 ms.
  No rule of the scheduler alone can do better. Until they have run, the calls that loop are in every byte those of an honest pipeline, and what is logged must run. What is left is to put off calls that have been logged, by their caller's metered work over several entries. That needs new replicated state, and was not tried.
- *Enough accounts still gain by looping in ten reducers* (`a_thousand_accounts_that_loop_in_ten_reducers_between_honest_calls_leave_most_of_the_thread`). Each has a first time, and each honest call brings the usual cost down, and the surcharge with it.
  A thousand took 97% of the thread and now take 67%. Five thousand fill it as before, and the honest p99 there rose from 3.3 s to 5 s. The fix that charged everyone is described above.
- *No one pays for a costly `disconnect` that stays within its budget* (`guests_whose_disconnect_stops_just_within_its_budget_pay_for_it`). Charging every one of over 0.4 ms was built, and undone. Where it took 1 ms, a crowd of 2,000 that had left together was throttled as it came back,
  behind one address or a proxy (`a_crowd_behind_a_proxy_can_all_come_back_at_once_however_long_disconnect_takes`).
- *A guest who loses both their node and the primary is new again* (`a_guest_who_has_passed_probation_is_not_new_after_losing_their_node_and_the_primary`). That is what is left of the fix above. Only those two knew, and the log holds neither addresses nor time played.
  To let everyone pass who resumes a session would give an account to each session that one guest had left behind. A fix needs a new field in the world's sessions, or a new kind of token.
- *A change waits while many views are closed* (`changes_pass_while_many_views_that_end_together_are_closed`). That is what is left of the last fix above. Each view's first slice is closed as its mail comes, in 1 to 3 ms, so by calculation
  200 large ones that end together take half a second. To close them all in laps would leave a crowd that has been shed costing its updates for longer, and was not tried.
  In a quiet world, the next change used to begin all the queries with a subquery, a limit or chosen columns that *smaller* views had opened since the last one
  (`in_a_quiet_world_the_subqueries_of_smaller_views_are_not_left_for_the_next_change_either`). Each is now begun in the turn that opens it, unless a job is loading some view.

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

**Other bugs.** That nodes trust each other is [N25](N25-any-node-has-everything.md), and the hint in a query's cost is [N26](../queries/N26-hidden-value-by-cost.md).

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

## Second reading

- **The five open items have no proof that they cannot be fixed,** and claim none. Three have attempts that failed by throttling honest players. The 128 ms need calls that can be put off once logged, and a guest's standing needs a field in the sessions: both are new replicated state.
  Closing views in laps could be done, at the price that is named above. None loses data or answers wrongly, and no small rule was found for any.
- **"A flood from one address, behind a proxy" is out of date.** `--trusted-proxies` now applies the limits to the address that the proxy names, and `security::guards` tries that at every door that speaks HTTP. The row holds only for a proxy that is not listed.
- **"Players learn the names and columns of private tables" is a choice,** and no impossibility: a welcome could keep their numbers and blank their names. It breaks no promise.
- **The compiler's jail** would stop an attack on the compiler's own process, though not one through its output, so it would stop less than it seems to, and not nothing.
- The other rows hold. Each rests on a promise, or on a hostile request that is the same as an honest one.
