# A crate for each actor

**The problem.** `node` had 17,000 lines, and the files of its three actors imported each other in one circle.
**The choice.** `executor`, `views` and `gateway` are crates that use only `actor`, which holds what they say to each other.
**The figure.** The move changed no constant and no test, and only two things had to be redesigned.

An actor returns `Effect`s, and one enum names every event of every actor. So whatever an event mentions has to live in
`actor`: requests, tickets, the listing of the directory, timings and the evidence of a divergence. The two things that could not move were these.

- `Effect::StartExecutor` carried a whole executor, which the replicator built. It now carries data, and the shell builds the actor.
- A few types had methods that belonged to one actor, such as the price of a `Timing`. Those became that actor's functions.

We considered an effect type for each actor, which would have let each crate keep its own messages. But every shell would then
route four enums, and an actor that tells another something would still need that actor's event type. The price of our choice is
that most of a message's fields are public, and that a new message recompiles all the actors.

Each crate has its own `limits.rs`. Only two of about a hundred bounds were used by more than one actor, which suggests that the walls are in the
right places. The replicator and the directory's upkeep are still in `node`.
