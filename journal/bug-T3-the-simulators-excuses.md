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

**Still open.** These are tested only on real nodes:

- The directory never loses an entry, and the clients of a world whose loss was accepted leave.
- A restored or rewound world gets another name, so no client or key meets both.
- Issued tokens open no WebSocket.
