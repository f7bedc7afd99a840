# B1411. A node that was told to stop cut off an answer that it was sending

**Found by** the outside review of the design. Of an export of 17 MB, 4 MB came.

**Cause.** A request held up a stop only while a gateway had it.

**Fix.** After the hand-over, each HTTP connection is shut down gracefully, and the node waits for them all, and for PostgreSQL messages that it is answering. The three seconds that it allows itself are unchanged, and it logs if they run out.

**Test.** `stops::it_finishes_an_answer_that_it_has_begun`. None covers PostgreSQL's protocol.

**Cost.** A slow reader makes a stop take its three seconds. An answer that needs longer is still cut.
