# B4015. One panic in a Rust client's `refresh_token` stopped the client for good

**Found by** the outside check of clients at b27bd50b. 495c5681 has the same code.

**How it showed.** A token was revoked, and the game's function panicked once. The client's task ended, and every later call was unknown.

**Cause.** It was the one callback that the client ran without catching a panic.

**Fix.** A panic counts as no answer yet, as a throw does in TypeScript. The client connects again, and asks at the next refusal.

**Test.** `a_source_of_tokens_that_panics_is_asked_again` in `sdk/client/tests/core/failover.rs`. It was seen to fail.

**Cost.** A client whose function always panics goes on trying its old token, at the pace of any other search for a node.
