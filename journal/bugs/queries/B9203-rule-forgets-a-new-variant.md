# B9203. A view stayed empty after an enum gained the first variant that its rule shows

**Found by** the review of the design at 2f4e801e.

**How it showed.** `item` had the rule `stage NOT IN ('Draft', 'Review')`, and no other stage. A publish added `Live`. The view was kept, and never showed a live item.

**Cause.** A rule's test of an enum becomes the list of variants that pass, so that an index can be narrowed further. An empty list names no column, so nothing seemed to have changed.

**Fix.** A query under a rule that would pass a new variant [keeps its text](../../decisions/carrying-views-by-their-names.md), and is planned again when the enum grows. No row has the new variant yet, so the view carries on.

**Cost.** Under such a rule, only equal texts share a feed.

**Tests.** `a_new_variant_reaches_just_the_views_whose_rule_and_text_would_show_it`, in `query/tests/stories/origins.rs`, and `query/tests/generated/publishes.rs`.
