# B3107. More matches can be in play than `--max-matches`, after an outage of the archive

**Open.** The outside test of keys, messages and matches found it. It is the price of [B309's fix](B309-expiry-without-an-archive.md). A match that waits for the archive makes way for another, and can still be entered. Both then stay until they are empty. The total is bounded at ten times the limit.

That fix stays, since without it an outage of the archive stops all new matches.

No fix was built. An overdue match could log its end once another has taken its place. Its key would then be useless until the archive returned, which was half of B309, and a player could still enter just before the end.
