# B1905. A typed error with a value of 1 kB was read as none

**Found by** the second outside test of clients.

**How it showed.** A reducer failed with a list of 120 ids, and the game saw no typed error.

**Cause.** The value is at the end of the message, which a node cuts at 2,048 bytes.

**Fix.** Both SDKs panic instead, naming the variant and its size. The guide states the limit.

**Other ways.** A larger limit would only move the edge, and each failure is kept in a receipt.

**Test.** Those of B1904 for each SDK.

**Cost.** None.
