# N20. A node whose calendar was behind issued passes that had expired already

**How it showed.** By reading, after [C16](../clients/C16-wrong-calendar-ends-clients.md). A player signs in on a node that is a day behind, and gets a pass for twelve hours. At the next failover both other nodes turn it down, and the client ends.

**Cause.** A gateway issued and judged passes by its own calendar.

**Fix.** The replicator knows its peers' calendars from their pings, and shares their median with the gateways, which use that at a hello. So a node that is ahead also takes good passes from clients of earlier releases.
With fewer than three readings there is no telling which is wrong, and a node goes by its own. A pass that it issues then is good on that node alone, and the client, which asks every node, finds it while it lives.

**Test.** `a_node_whose_calendar_is_wrong_issues_and_judges_passes_by_the_others` in `security/sign_in.rs`.

**Cost.** If most calendars are behind, a node whose own is right takes an expired pass, as those nodes do. A sort of a few readings at each round of pings. A studio's JWT, and a pass that is sent over HTTP, were judged by the node's own calendar until [B904](B904-wrong-clock-lifts-a-ban.md).

**Second reading.** Every place that judges a token or a webhook's signature now takes the agreed date: a hello, an HTTP request, a PostgreSQL statement and a cursor. `security/guards.rs` tries an expired token at each door of a node that is a day behind.
One gap was left, and is closed: confined readers' calendars counted ([KN-24](KN-24-reader-is-shown-the-owners-token.md)). A node that has never reached two peers, or a cluster in which most calendars are wrong, has nothing better to go by.
