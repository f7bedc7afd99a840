# N39. Two publishes in one entry were dropped at every repeat

**How it showed.** In seed 96001329 a node left two attempts at a publish unanswered for over 20 s, in a world that was serving.

**Cause.** They were repeated in step, and so shared an entry. That was larger than the primary's room for uncommitted entries, which a busy world never had empty.
The tuning that ships leaves enough room, but nothing made sure of it.

**Fix.** Inputs share an entry only up to the size of a message, and up to half of that room.

**Test.** `inputs_share_an_entry_only_while_it_is_at_most_half_of_the_primarys_room`, in `intake.rs`, and the seed.

**Cost.** None.
