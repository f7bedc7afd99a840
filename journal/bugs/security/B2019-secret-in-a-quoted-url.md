# B2019. A secret was not blanked when a service quoted the URL in JSON

**Found by** the outside test of the operator's tools.

**Cause and fix.** Only one layer of escapes was removed. [B408](B408-secret-beyond-ascii.md) has the fix and the test.
