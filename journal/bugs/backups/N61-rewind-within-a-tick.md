# N61. A rewind panicked if the poison was not the first timer of its tick

**How it showed.** Two timers were due together, and the second tripped a fault in the server. `reprise rewind` tripped it too, so the world stayed down.

**Cause.** Since [D16](D16-wrong-moment-or-life.md), a replay to a position first ran the whole input that the position is in, so as to check it, and only then replayed again and halted.

**Fix.** It halts first (`past/src/moment.rs`). It runs the rest of the tick only if two copies have logged hashes from beyond it, and so have run it themselves.

**Test.** `rewinds::a_world_is_rewound_to_the_middle_of_a_tick_whose_second_timer_is_the_poison`.

**Cost.** A position in the middle of a tick takes three replays from the snapshot, and not two. So does the end of a tick that has left timers overdue, which took one.
