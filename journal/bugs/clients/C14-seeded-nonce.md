# C14. A game that seeded `Math.random` got an old session's receipts

**How it showed.** A page was reloaded with the same token. Its first call was "committed" with the value of a call from before,
and never ran.

**Cause.** TypeScript drew the nonce that opens a session from `Math.random`, so the world took the new client for the old one.

**Fix.** It uses `crypto.getRandomValues`. Where there is none, as in Node 18, it adds the time in nanoseconds. C# and Rust
already drew theirs from the system. `Math.random` is left only to order nodes and to spread retries.

**Test.** `conformance::races::no_two_clients_open_one_session_even_if_their_game_seeds_its_randomness`.

**Cost.** None. A game has the bug until its bindings are generated again.
