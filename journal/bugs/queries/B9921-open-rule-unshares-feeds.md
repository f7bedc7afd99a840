# B9921. A rule that excluded a variant and had a subquery gave every player a feed of their own

**Found by** the outside test of the fix for [B9203](B9203-rule-forgets-a-new-variant.md), which caused it. No release had it.

**How it showed.** Under `stage <> 'Draft' OR zone NOT IN (SELECT id FROM embargo)`, 200 players watched one text. 72 were refused, since the table had too many queries that must be tried on every change.

**Cause.** Such a query keeps its text, with its viewer if that matters. The viewer was taken to matter under any rule with a subquery, or with a test such as `:caller = 0x…`.

**Fix.** The binder records whether `:caller` was bound as a value. A test of it against a constant makes a plan personal only if it comes out otherwise than for a stand-in of the viewer's kind.

**Cost.** Under such a test, guests and accounts have a feed each.

**Test.** `players_share_a_feed_under_such_a_rule_unless_it_tells_them_apart`, in `query/tests/stories/origins.rs`. Two more rules in `generated/publishes.rs` show nothing to anyone until their enum grows, and then differ by player.
