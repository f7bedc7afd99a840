# B9911. A closed world keeps a tester throttled long after their receipts should have gone

**Open.** **Found by** the outside check of the last fixes after 2f4e801e. [B9982](B9982-closing-ages-receipts.md)'s fix caused it, and no release had it.

**How it shows.** A tester of a closed world fills their share of the room for keyed receipts. Their keyed calls are still refused after three lifetimes of a receipt, and again after six. In an open world they are taken.

**The promise.** None is broken to the letter, since a receipt lasts at least ten minutes. Nothing is lost, and calls without a key are not limited by that room.

**Cause, as read.** A closed world counts a sample only if it was used since the last (`Standing::Closed`, in `crates/node/src/commit/time/receipts.rs`), and a lifetime is 120 samples. So a lone tester who tries once a minute would wait two hours.

**Test.** `connectors-6/b9911_closed_world_keeps_a_tester_throttled.py` in `tests/known-bugs`.
