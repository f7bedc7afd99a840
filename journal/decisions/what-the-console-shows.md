# The console shows only what it can confirm

## The problem

*Watch* found a query's table by a regular expression and showed that table's cache. So a projection or a total was "0 rows", and a leaderboard was unsorted.
With two of three nodes down, a new tab said "0 worlds", and an open one kept its last rates.

## Order

| Option | Verdict |
|---|---|
| Parse `ORDER BY` in the page, and sort | A second parser and a second collation. It cannot be right for `SELECT tag FROM label ORDER BY text LIMIT 3`, whose view lacks the column and hears nothing when it changes |
| Send the order in the protocol | The same gap, and a new message for one page |
| **Let the view say when to ask, and show the node's one-off answer** | Chosen. It is *Run once* by construction. It asks at most five times a second, at least once, and rests ten times as long as an answer took |

A query without an order is shown from `client.result(sql)`, which now serves any live query.

## Outages

The lists need the directory, so without it the page finds the nodes in three ways: `/v1/alive` at each node that it knows, the list that an earlier tab left in the browser, and `peer_up` in the metrics of its own node.
A remembered URL gets no token, since it may have passed to another cluster. A browser that has never seen the cluster, with a token that is refused metrics, shows the outage and its reason but cannot name the nodes.

The lists are now asked for beside the beat. Before, each beat waited for every node in turn to refuse, and the old rates stayed meanwhile.
A world's pages are tied to its nonce, so a deletion, or another world of the name, clears them.
