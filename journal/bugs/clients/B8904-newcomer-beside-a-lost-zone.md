# B8904. While a zone was lost, some newcomers could not connect to a world that was serving

**Found by** the outside test of the launch night at 2f4e801e.

**How it showed.** Of 3,000 clients with twelve URLs, four of them silent, about 80 waited over 4 s, and one or two gave up.

**Cause.** They dialled at 0, 1, 2, 4 and 8 s. Silent nodes also used up the tries that need not wait for the back-off.

**Fix.** In [the search](../../decisions/silent-nodes.md), the first five nodes are dialled 400 ms apart, and a silence earns no back-off.

**Test.** `a_newcomer_whose_first_four_nodes_are_silent_is_in_within_two_seconds`, which took 10.3 s before. `a_crowd_that_no_node_has_time_for_dials_seldom` bounds the cost. Both are replayed in TypeScript and C#.

**Cost.** A newcomer whose socket takes over 400 ms to open dials a second node, where it used to after a second. No newcomer makes over two dials more than before.
