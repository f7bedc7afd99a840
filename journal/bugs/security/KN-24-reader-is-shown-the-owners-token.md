# KN-24. A confined reader was shown the owner's token, and had a say in what time it is

**Found by** the design of confined readers ([N25](N25-any-node-has-everything.md)), which listed both as left over.

**How it showed.** With a relay in front of the reader's public port, `recover`, `node lost`, `node accept-clocks` and the console sent it the owner's token. A 307 could name the reader, and so did the owner's welcome on a WebSocket.
Whoever had broken into the reader could wait for that, and then own every world. And two readers whose calendars were a day behind had a cluster's only voter take an expired JWT.

**Cause.** Tools sent one token to every URL that a list gave them, even a list from the reader itself. Every linked peer's calendar counted towards the median.

**Fix.**

- A node that has the cluster's secret trades an administrator's token for one that only a given reader takes (`GET /v1/reader-tokens`, `auth/src/reader_tokens.rs`). It is a hash under that reader's own key, so its file stays as it is, and a rotation or a revocation ends both tokens together.
- The CLI sends its own token only to the URLs that it was given, and to the nodes that those say vote (`cli/src/api/reader_tokens.rs`). That is in `send_to`, so it covers `status`, `rewind` and `publish` too. The console does the same.
- No redirect names a reader, and nor does the list of nodes that the owner's WebSocket is given.
- A confined reader's calendar is left out of every median, and confirms no leap.

The directory does not record which readers are confined, so the first three hold for every reader.

**Not chosen.** A token that the tool derives for itself needs a new field in each reader's file, and hashing in a page that may lack `crypto.subtle`. A signed one with an expiry would fail `accept-clocks` just when clocks are wrong.
To fall back on the owner's token when a reader refuses its own would let the reader ask for it.

**Tests.** `security/readers.rs`.

**Cost.** One more request for a command that asks other nodes. A reader of an earlier release refuses these tokens, so until it is upgraded the console shows no figures for it, and `recover` needs it in `--url`.
If the node that a command is given is of an earlier release, the command sends its own token as before. The console reads tables and logs only from nodes that vote.

## What is left

**Open.** Each is what the reader could also do by failing, or is within its role.

- **It can hold the revision back,** by claiming an old one or by keeping silent. To ignore its word was considered, and not built. An honest reader with an old binary or with `max_revision` sends the same pings, and UPG-8 promises
  that no revision rises until every node can run it. A rise cannot be undone, and would stop that reader. This is the argument of [KN-46](../fleet/KN-46-dead-node-holds-the-revision.md), with the same test and remedy.
  Its word cannot raise a revision, which is the least that any node claims, and none of the fixes above waits for one.
- **It sees the tokens that clients show it:** players', and an administrator's if it is named in `--url` or serves the console. A player's token is good on every node and in each of its worlds,
  which `reader_clients::what_a_player_shows_it_opens_no_other_world` shows. To end that, every client would need a token for each reader from a voter, in three libraries and a new protocol. See N25.
- **It can flood its peers, and stop a world that it holds.** Nothing was tried for these. N25's design has the second.
