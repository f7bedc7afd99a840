# D16. With two lives of a name, `--at` answered from the wrong moment or the wrong life

**How it showed.** `export --at 24` gave a row that was written at 25. With one damaged segment in the new life, `--at latest` gave the deleted world, and `backups` listed nothing.

**Cause.** Any position at or beyond the one asked for was accepted, so one within a leap gave the state after it. A life that could not be read sorted as the oldest.

**Fix.** The position reached must be the one asked for. An error in choosing a life is an error (`cli/src/past/lives.rs`). `backups` lists the rest, names each life's problem, and then fails.

**Test.** `lives::neither_a_position_of_an_earlier_life_nor_damage_…`.

**Cost.** A damaged end of any life of a name makes `--life` necessary.
