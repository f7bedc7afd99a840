# K27. A join that was held up listed a retired node again

**How it showed.** A node asked twice to join. The first request arrived after it had been retired, and listed it under an id that no machine had.

**Cause.** The request had only a name, and nothing to say when it was made.

**Fix.** A request to join says how many retirements it knows of, and the directory lists no new node unless that is all of them. A node that is refused looks the number up and asks again.
For a request without the number, the node that takes it supplies its own.

**Test.** `identities::a_request_to_join_that_arrives_after_the_nodes_retirement_is_refused` and `directory::a_join_that_was_held_up_does_not_undo_a_retirement`. The simulator's operator
used to retire such a node, and now it fails the run.

**Cost.** A new rule in the directory's log. Once any node has been retired, joining takes three requests.
