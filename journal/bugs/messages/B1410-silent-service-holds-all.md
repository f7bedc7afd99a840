# B1410. Calls to a silent service held up every call of the node

**Found by** the review of the design.

**How it showed.** With sixty worlds calling silent services, another world's only call left after 27 s.

**Cause.** A node had one queue for its 1,024 places.

**Fix.** Half of them are reserved. Of those, a world has one at a time for each service. The call then left after 0.1 s.

**Test.** `fetch::turns::tests::calls_that_hang_leave_a_place_for_another_world_and_another_service`.

**Cost.** A few busy worlds get 512 places, and not 1,024. Over 512 pairs of a world and a silent service on one node still fill both halves.
