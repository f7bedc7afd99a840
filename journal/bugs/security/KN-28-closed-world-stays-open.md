# KN-28. A node that had lost the directory served a closed world, and `restore --data` opened one

**Found by** the design of [closed worlds](../../decisions/closed-worlds.md), which listed both as left over.

**Cause.** Only the directory knows that a world is closed, and worlds go on without it. A restore from a data folder read that folder's directory for the world's id, and not for its access.

**Fix.** From revision 7, a node tells each peer whose directory is behind which of its worlds are closed, once a second. A copy that would let in anyone whom that word shuts out turns all players away as `unavailable`, until its directory has caught up. Testers go to another node. `restore --data` takes the testers from the folder's directory, and closes a world that this does not list.

At first a request knew of that word only by the text of the copy's refusal, which any other trouble replaced. The outside check of stops and guards read that, and the copy's status now has a field for it.

**Not chosen.** A lease for players, as issued tokens have. It would stop every open world whenever the directory is down.

**What cannot be had.** A node that reaches no peer who knows cannot tell a closed world from an open one, and must serve the open one.

**Tests.** The scenario `world_is_closed_behind_a_nodes_back`, with the planted bug `keep-a-closure-quiet`, and `security::closed_worlds::a_restore_from_a_data_folder_is_closed_if_the_world_was`. On real nodes the first half is `a_node_that_missed_the_closure_and_has_no_directory_hears_of_it_from_a_peer`.

**Cost.** A message a second for each closed world and peer that is behind. A world that is restored by its id needs `--open`.
