# B8315. Once an ended life's folder is deleted, a restore of that world with a peer takes `--accept-loss`

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** The refusal said that it could not tell whom the old life had dealt with, however late the point.

**Cause.** Each forebear of a peer was replayed, unless it had ended before the other world was *born*.

**Fix.** It need only have ended before the log that is undone. That is certain if the kept state has heard from its successor. If the two had not met, the clocks decide, with 30 s to spare, and only for a life whose folder has gone.

**Cost.** That second case believes the clocks. It could pass over a message only if they were wrong and the folder of a life that ended within that error had been deleted.

**Test.** The stories `a_life_that_had_ended_before_the_point_need_not_be_in_the_archive` and `one_that_may_have_heard_of_what_is_undone_must_be`.
