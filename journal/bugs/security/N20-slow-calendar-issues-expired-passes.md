# N20. A node whose calendar was behind issued passes that had expired already

**How it showed.** By reading, after [C16](../clients/C16-wrong-calendar-ends-clients.md). A player signs in on a node that is a day behind, and gets a pass for twelve hours. At the next failover both other nodes turn it down, and the client ends.

**Cause.** A gateway issued and judged passes by its own calendar.

**Fix.** The replicator knows its peers' calendars from their pings, and shares their median with the gateways, which use that at a hello. So a node that is ahead also takes good passes from clients of earlier releases.
With fewer than three readings there is no telling which is wrong, and a node goes by its own. A pass that it issues then is good on that node alone, and the client, which asks every node, finds it while it lives.

**Test.** `a_node_whose_calendar_is_wrong_issues_and_judges_passes_by_the_others` in `security/sign_in.rs`.

**Cost.** If most calendars are behind, a node whose own is right takes an expired pass, as those nodes do. A sort of a few readings at each round of pings. A studio's JWT, and a pass that is sent over HTTP, were judged by the node's own calendar until [B904](B904-wrong-clock-lifts-a-ban.md).
