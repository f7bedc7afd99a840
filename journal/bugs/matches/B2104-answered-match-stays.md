# B2104. An empty match never expires if a hub answers its reports

**Open.** The outside test of the fixes found it. It comes from the fix to [B303](B303-expires-while-written.md). A match's timer sent a hub a message each second, and the hub sent one back. With `--expire-after 5` the match was there after 40 s.

A message does not say what caused it, so an answer looks like a hub's own write. One rule was considered and not built: each message that a timer sends excuses one from that world.
It would delete a match in use whenever a hub writes less often than the match reports, which is B303 again. An exact rule needs the cause in each stored message, and would still leave broadcasts.

B303 lost confirmed writes, and this only keeps a match, so that fix stays. A game can stop such a timer when its last player leaves, or ask for the outcome in place of an answer: outcomes do not count as use.
