# B101. A publish that went live was answered 409

**Found by** the outside check of recorded histories.

**How it showed.** A replica was paused with a publish in hand. That went live, and another followed. The replica woke and answered `superseded`.

**Cause.** A gateway hears only of the latest upgrade. It took a later one for proof that its own had been replaced.

**Fix.** It asks the world for the receipt, with an input that can run nothing. Without a receipt the answer is `unknown`. `reprise publish` made the same guess between two looks at the status, and now repeats its request under the same key.

**Test.** The scenario `publish_is_followed_before_its_gateway_hears`. The command's part has no test of its own.

**Cost.** One more input for a publish that is followed while it waits.
