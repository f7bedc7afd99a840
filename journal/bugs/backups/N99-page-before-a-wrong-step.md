# N99. A page of history that ended just before a wrong step was refused

**Found by** a reading of the fix of [N89](N89-last-steps-unchecked.md).

**How it showed.** Two timers went off in one tick, and a node's replay of the second went wrong. The page that ended with the first was right, and was refused.

**Cause.** A page is checked by the next comparison of hashes, which covers up to a quarter of a second beyond it. The log has no hashes in between. So the node sees the same whether the page's last step went wrong or the one after it,
and to give this page is to give the wrong one of N89, which was worse.

**Fix.** A node whose replay is refuted logs that, and asks the world's other voters in turn. Each checks its own replay, and passes the request no further. If none has the page, the node's own refusal stands, [unless none could be asked](B1118-page-refused-for-good-too-soon.md).
A hash in the log for every transaction could also have told the two steps apart, but every call would pay for it.

**Test.** `poisoned_past::a_page_of_history_that_ends_just_before_a_wrong_step_is_given`. N89's tests now ask for the node's own answer.

**Cost.** A page that every node gets wrong is replayed three times before it is refused.
