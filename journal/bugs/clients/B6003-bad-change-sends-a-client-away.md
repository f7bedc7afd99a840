# B6003. A client left its node, and blamed a query that the game had got wrong

**Found by** the simulator's seed 185. f116f0ee has it too.

**How it showed.** A node had no room for a view for three seconds. The client then asked for the view as the game's next change would make it, and that named a table which an upgrade had dropped. The game was rightly told `bad_query`. It was then also told that it had been disconnected for that reason.

**Cause.** Every refusal during a restoration counted as the node's lack of room, and became the reason for leaving it or for setting the view aside.

**Fix.** In all three clients, only a transient refusal does. The view's own restoration is tried next, and its refusal still moves the client.

**Test.** `views::a_change_that_is_refused_for_its_own_fault_is_no_reason_to_leave_a_node`, in the Rust client. Seed 185 failed without the fix. TypeScript and C# have no test of their own.
