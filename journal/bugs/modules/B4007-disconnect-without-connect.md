# B4007. After an upgrade that adds both hooks, `disconnect` runs with no `connect`

**Open.** **Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** A client was connected while a publish added `connect` and `disconnect`. When it left, only the second ran. A game that counts sessions goes below zero. TIME-9 says that they alternate.

**Cause,** inferred. A session does not record whether a `connect` ran for it, and the switch runs none.

**No fix was tried.** The switch could run `connect` for everyone who is present, under a new revision. It would have to be staged in a large world, and to close the sessions that the hook refuses.

**Test.** `operator-1/b4007_disconnect_without_connect.py` is expected to show it.
