# N73. `replay` found differences with the world's own module

**How it showed.** `replay --expect-same` failed for an unchanged module if `--to` was in the middle of a tick, or if a rewound world had refused a call during its pause.

**Cause.** Only the recorded world halted at `--to`, so the candidate fired the rest of the tick. And taking the candidate ended the pause, so it ran what the recorded world had refused.

**Fix.** Both halt. The candidate sits a pause out, and begins from the recorded state when that ends.

**Test.** `poisoned_past::a_worlds_own_module_replays_the_same_to_the_middle_of_a_tick_and_through_a_pause`.

**Cost.** Imports during a pause are not counted among the transactions, and each migrates the candidate again.
