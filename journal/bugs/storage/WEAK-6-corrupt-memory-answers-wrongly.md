# WEAK-6. A copy with corrupted memory answers wrongly until it is caught

**Open.** The time is shorter now, and no fix can end it. It was found by reading the guarantees.

**How it shows.** A bit flips in a row, and queries return that row until an audit finds it.

**What was mended.** A second reader objected that a wrong row could be served for minutes, and that this time can be shortened. A world counted as played, and was audited every 10 to 15 s, only if it had sessions, writes or up-to-date reads.
One that was read only with `freshness=local` waited five minutes. That distinction is gone: every copy that is awake is audited at the faster rate. One that sleeps has no rows in memory.

A world of over 1 GB still waits that long for each GB, up to five minutes. A pass takes about 3 s for each, so even auditing without a pause would only make that four times shorter.

**Why the rest stays.** However late a node checks an answer, the bit can flip after that check, or in the flag that holds its result. A checksum on each row would narrow the time, and comparing each reply with a second copy would too.
But one node sends the reply, from its own memory. Only a client that asked two nodes could tell, and an HTTP client asks one.

**Test.** `divergence::a_row_with_a_flipped_bit_is_never_served` is expected to fail. [KN-18](../fleet/KN-18-flip-in-the-directory.md) has the test of the faster audit.

**Cost.** An idle world that is kept awake pays as a played one does: about a tenth of a core for each GB.

A second reader, who judged from this page alone, could not refute its argument.
