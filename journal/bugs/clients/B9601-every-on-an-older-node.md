# B9601. In a rolling upgrade, one query with `EVERY` costs a client its whole view, for good

**Found by** the recorded check of clients at 2f4e801e.

**How it showed.** One node of three runs this release, and two run f116f0ee. A client on the upgraded node watches a table, its events and one query with `EVERY`, which that node accepts although the cluster is at revision 7.
The node is restarted, and the client moves to an older one. Its tables are emptied, and it is told that its view is lost, with `bad_query`: "expected the end of the query, but found `100`".
The other nodes are then upgraded. After 35 s more it still has no row and hears no event, though it is connected and its calls commit.
All four clients did so in every run. Without that one query, each kept its rows and events.

**The promise.** RUN-13: when a node fails, the client "resumes its view, events included". UPG-8. The guide lets one impossible query be lost, and promises the rest of the view, and that query back "within half a minute of being possible".
The changelog tells a studio to generate bindings again, and nowhere to keep new queries back until every node is upgraded.

**Cause.** Read, and borne out by the control. A gateway plans any query that its own binary knows, whatever the cluster's revision (`crates/gateway/src/view.rs`, `plan_view_change`).
An older node refuses the restoration as a whole, with a final error and no `Spoilt`. Each client then forgets all its queries (`abandon` in `sdk/client/src/sans_io/view.rs`, and its likes), and asks no other node.
`EXISTS` and `COUNT` subqueries are new too, and an invitation or a node's going back moves a client just as a restart does.

**Fix.** If a newer node has accepted a view, each client takes an older node's `bad_query` for a passing refusal, for ten seconds. So it keeps its queries, asks again each second, and tries another node after three.
Refusing the new forms until revision 8 would not have helped, since nodes of 2f4e801e accept them.

**Test.** `a_view_that_an_older_node_does_not_understand_is_taken_to_another`, which was seen to fail, and is replayed in TypeScript and C#.

**Cost.** The whole view stands still until the client reaches an upgraded node, since the older one does not name the query. Verdicts wait with it.

**Still open.** If the client finds no upgraded node in ten seconds, the whole view is lost as before, and the game is told why. See [B9974](B9974-going-back-freezes-a-client.md).
