# B2207. A large `executemany` is refused whole

**A cost of [B702](B702-half-a-batch.md), which is kept.** The outside test of the fixes, beside the last release, sent 1,000 updates that each read 5,000 rows. They share one transaction's limit of a million.

Players wait for the whole of a transaction, so the limit cannot grow with the batch, and dividing the batch would bring B702 back. The error now says to send fewer at a time.

**A second reading** kept it. The refusal is loud and changes nothing, while the old behaviour could commit half of a batch that its driver reported as failed.
