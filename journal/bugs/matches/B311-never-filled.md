# B311. On eight nodes or more, some matches were never filled

**Found by** the outside test of the fleet.

**How it showed.** Requests got 504 for as long as they were repeated, with every node ready.

**Cause.** A match's primary asked only those voters of the template to which it had a link, and nothing made one.

**Fix.** It asks for links to them, as a sender of messages does. While it has none, it uses up no attempt.

**Test.** The scenario `match_is_far_from_its_template`, on nine nodes. Without the fix it failed seeds 2 and 3 of the first six.

**Cost.** Up to three more links, for at least 30 s.
