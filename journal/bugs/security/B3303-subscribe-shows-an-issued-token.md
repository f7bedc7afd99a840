# B3303. `reprise subscribe` showed a confined reader an issued token that writes

**Found by** the outside check of the changes to access.

**How it showed.** With only a voter in `--url`, `reprise subscribe` moved to a confined reader during a rolling restart, and signed in with its issued token. That token may write to every world. 495c5681 has it too.

**Cause.** The lists of nodes and the invitations kept only `Identity::OWNER` from readers, though an issued token has the owner's rights in its worlds.

**Fix.** They keep every administrator from them. That covers a studio's backend too, which a reader's token in the command would not have.

**Test.** `security::reader_clients::no_node_sends_the_holder_of_an_issued_token_to_it`.

**Cost.** A WebSocket with an issued token stays on nodes that vote, unless it names a reader. That holds for readers that are not confined too, since the directory does not tell them apart.
