# B316. An idle world sleeps after fifteen minutes, and not five

**Open.** No fix has been tried. It was found by the outside test of fleets.

**Kind** broken promise. **Takes** plain use.

**Breaks** "A world sleeps once it has had no player and no write for five minutes (`--sleep-after-ms`)" (`docs/operate/fleet.md`).

**Shows** With the default, two untouched worlds slept after 936 s, in one run. The script asks for 45 s, and the world is awake after 140 s. 2 runs of 2. With 20 s, it sleeps after 20 s.

**Cause** For ten minutes a primary logs `Input::Served` about twice a minute (`crates/node/src/commit/time/receipts.rs`, `mark`). Each takes a position, which `is_idle` counts as use (`crates/node/src/copy/sleep.rs`). Read, and borne out by the control. Falling asleep drops the samples, so this should happen again after each waking.
