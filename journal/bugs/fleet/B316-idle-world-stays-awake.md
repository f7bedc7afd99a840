# B316. An idle world slept after fifteen minutes, and not five

**Found by** the outside test of fleets.

**How it showed.** With the default, two untouched worlds slept after 936 s.

**Cause.** Any new position counted as use. For ten minutes a primary logs marks of service, and ticks that drop receipts, and each takes a position.

**Fix.** A mark does not count, and nor does a tick that runs no reducer. Receipts stop ageing while the world sleeps.

**Test.** The scenario `world_sleeps_while_its_receipts_age`.

**Cost.** A sleeping world's snapshot may hold receipts that would have gone a few minutes later.
