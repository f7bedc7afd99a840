# B3306. `recover` said that a running voter did not answer, and had never asked it

**Found by** the outside check of the changes to access.

**How it showed.** Node d joined while a was down. Then b and c lost their disks, so that only a reader, and d itself, listed d. `recover --accept-loss` stopped with "no answer from d", and said to start it or declare it lost. No release had it.

**Cause.** `Cluster::reader_token` refuses a URL that no voter lists, and the survey dropped that refusal's reason.

**Fix.** The survey keeps each failure. `recover` probes a node that it has not asked, with no token. If that answers, it says that the node is running and was not asked, and suggests `--url` in place of `node lost`.

**Test.** `security::readers::recover_does_not_take_a_node_that_it_has_not_asked_for_lost`.

**Cost.** The operator must still name that node, since a reader's word is no reason to show it the owner's token.
