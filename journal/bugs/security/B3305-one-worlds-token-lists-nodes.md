# B3305. A token for one world is told every node's URL

**Open.** Found by the outside check of the changes to access.

**How it shows.** A token for one world, which need not exist, gets 403 from `/v1/nodes`. `GET /v1/reader-tokens` gives it every node's URL.

**Cause.** `Front::reader_tokens` accepts any grant, and lists all members.

**Test.** In `tests/known-bugs/access-1`, `b3305_one_worlds_token_lists_nodes.py` showed it in 2 of 2 runs. Its control is the 403. The route is new since 495c5681.
