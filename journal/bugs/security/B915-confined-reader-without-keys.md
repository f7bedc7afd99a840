# B915. A confined reader answered a good JWT with 503 for ever

**Found by** the outside test of access. The reader had been given no shared secret, as the manual advises, and said that it was asking the issuer for its keys.

**Cause.** Only a WebSocket was sent to a voter for a token that the reader cannot check.

**Fix.** A request about a world gets a 307 to one of its voters. Elsewhere, as over PostgreSQL's protocol, the refusal says to ask a node that votes.

**Test.** `security::sign_in::a_confined_reader_without_the_issuers_secret_names_a_voter`.

**Cost.** None.
