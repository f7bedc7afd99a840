# B9505. In the console, a mistyped write that is sent beside a frozen replica stays "unknown" for ever

**Open.** Found by the outside test of the web pages at 2f4e801e.

**How it showed.** Freeze a replica, and write `UPDATE purse SET golds = 1`. The page says "unknown; it is safe to send it again there is no column `golds`". Sending it again on a healthy cluster says the same, though the node's answer stands. Expected: "not done". It takes an ordinary fault.

**Cause.** Not traced. The page seems to keep the doubt of its first attempt, although a node's refusal settles it.

**A fix to try.** Let a final refusal under the same key end the doubt.

**Script.** None yet. The steps above are for a test in `tests/browser`.
