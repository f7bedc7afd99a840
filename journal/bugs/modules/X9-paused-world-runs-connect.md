# X9. A paused world still ran `connect`

**How it showed.** After a rewind, a player's HTTP retry ran the reducer that had stopped the world, and stopped it again.

**Cause.** The game was asked about the caller before anything looked at the pause.

**Fix.** A paused world refuses a player's query, and from revision 5 their call, with `unavailable` before `connect` is tried.

**Test.** `a_paused_world_does_not_ask_the_game_about_a_player`, in the world's `restoring.rs`.

**Cost.** Players cannot read a paused world over HTTP if its game has a `connect`.
