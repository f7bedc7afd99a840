# N67. One world's large input holds up the others on a slow link

**This is open, and no fix has been tried.** It is what is left of [N49](bug-N49-large-inputs-on-a-slow-link.md).

**How it shows.** The nodes' links share 8 Mbit/s, and a module of 8 MiB is published. While it crosses to the two replicas, another world's calls on that node wait for 17 s by calculation. On a busy machine, where a change of primary had it sent again, they waited 20 to 30 s. Nothing is lost.

**Cause.** All worlds share one queue for each peer, and messages cross it in order.

**Fix.** To try: a queue for each world in `server/src/peers/link.rs`, taking turns by frames. Four things rest on one order for the whole link, and would need one for each world:
dropping late messages, noticing lost ones, `is_congested`, and the receipts in pings (`peers/cargo.rs`, `peers/lag.rs`). The simulator's network would have to let worlds overtake each other.

**Test.** `tests/known-bugs/promises/one_large_input_holds_up_others.py`, which is expected to fail.
