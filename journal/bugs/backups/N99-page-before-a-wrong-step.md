# N99. A page of history that ends just before a wrong step is refused

**Open.** The node cannot give the page by itself. It could pass the request to a peer whose replay is right, and that was not built.

**How it showed.** Two timers went off in one tick, and a node's replay of the second went wrong. The page that ended with the first was right, and was refused. It had been given before [N89](N89-last-steps-unchecked.md) was fixed.

**Cause.** A page is checked by the next comparison of hashes, which covers up to a quarter of a second beyond it.

**No fix on that node.** The log has no hashes in between. So the node sees the same whether the page's last step went wrong or the one after it, and to give this page is to give the wrong one of N89, which was worse.
The refusal says where the hashes last agreed, and `reprise history --unchecked` gives the page. So does a node whose replay is right.
Only a hash in the log for every transaction, from a majority of the copies, could tell the two apart. That was not built: every call would pay for it, to spare one refusal on a node that has just been shown to replay wrongly.

**Test.** `poisoned_past::a_page_of_history_that_ends_just_before_a_wrong_step_is_given`, which is expected to fail.
