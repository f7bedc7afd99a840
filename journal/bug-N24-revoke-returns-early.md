# N24. `revoke` returns while a node still serves the token

**This is open, and no fix has been tried.**

**How it showed.** A node that was off during a revocation came back alone, and showed the token a status with its hashes. By [K6](bug-K6-revoked-socket.md), a socket also outlasts `revoke` by up to ten seconds.

**Cause.** `revoke` waits only for the directory, and a status is not checked with it.

**A fix to try.** Have `revoke` wait until every node has heard, or its lease has run out. A node that cannot check a token can give it the status that a player gets.

**Test.** `tests/known-bugs/promises/revoked_token_reads_hashes.py`, which is expected to fail.
