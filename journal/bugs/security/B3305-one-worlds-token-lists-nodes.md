# B3305. A token for one world was told every node's URL

**Found by** the outside check of the changes to access.

**How it showed.** A token for one world, which need not exist, got 403 from `/v1/nodes`, and every node's URL from `/v1/reader-tokens`. No release had that route.

**Cause.** `Front::reader_tokens` accepted any grant, and listed all members.

**Fix.** A token that may not list the nodes is told only of the URL that it names in `?url=`, and commands name the one that they need. A 403 would not do, since commands then show the node their own token.

**Test.** `security::readers::a_token_for_one_world_is_told_only_of_the_node_that_it_names`.

**Cost.** With such a token, a command asks once for each node. The token can still confirm a URL that it has guessed.
