# RP6. The Rust client never got past a name's dead address

**Cause.** It tried a name's addresses in turn, under one time-out, and each new attempt began again with the first.

**Fix.** Each address has 250 ms to itself, and the next is then tried beside it (`crates/tls/src/dialling.rs`). A node that passes a request on dials so too, as does the C# client under Mono.
No socket is [given up for being slow](../../decisions/asking-another-node.md) within ten seconds.

**Test.** `an_address_that_never_answers_does_not_keep_the_next_from_being_tried`.
