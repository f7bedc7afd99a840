# B3301. A node that rejoins during an outage sends a confined reader the owner's token

**Open.** Found by the outside check of the changes to access.

**How it shows.** A node that had joined comes back with an empty disk while the directory is down. Within seconds it sends `GET /v1/survey` to a confined reader, with the owner's token. No operator has named that reader.

**Cause.** `Joined::review` in `cli/src/node/join.rs` adds every listed node's URL to `cluster.urls`. `Cluster::only` takes those for URLs that the operator named.

**Test.** In `tests/known-bugs/access-1`, `b3301_rejoining_node_shows_the_owners_token.py` showed it in 2 of 2 runs. With `control`, the directory is up and the token is not sent. 495c5681 has it too.
