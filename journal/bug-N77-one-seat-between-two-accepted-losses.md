# N77. A wiped founder can go by the one seat between two accepted losses

**Open.** It is what is left of [N51](bug-N51-wiped-founder-replays-its-time-alone.md).

**How it showed.** In the model, once that asked whether a copy which replays the log ever goes by one seat: `./x model dropped-growth-twice`. Then in the replication crate, on a log that was cut by hand.
It has not been shown on real nodes.

**Cause.** A first accepted loss drops a growth, and logs one seat. Before the founder has applied that, a second loss is accepted. The founder goes by the growth, so the forced configuration takes it up again.
The log then holds a growth of era 0, one seat in era 1, and the same growth in era 2. `rules::supersedes` passes over one seat only up to the growth's era.
A wiped founder that is cut off within the two or three entries between them takes itself for the one harmed seat. No write is lost unless an operator then accepts a loss while the voters are off.

**Fixes to try.** Neither has been run.

- Give the second forced configuration a growth of its own era. A candidate that has yet to win must not tell of it, or it could be taken for a second history.
- Have a copy that knows of no seat put its primary's era on disk with the growth, and take no configuration from before that. It may then have the best log and be unable to stand.

**Which to try first.** The second, narrowed so that it passes over only configurations of *one seat* from before that era. This is argued, not run.
It removes the cause: a copy goes by a seat that its primary has already left behind, however many losses came between. It changes only what a replaying copy believes, so a mistake withholds advice.
Narrowed, it leaves a copy that has come to two seats able to stand. It needs the era in the stored record. The first fix mends only this order of events, and changes the name by which
copies tell histories apart, where a mistake stops a sound world or hides a second history.

**Test.** `known_bugs::a_growth_that_a_second_accepted_loss_takes_up_again_hides_the_seat_between`, in the replication crate, is expected to fail. So is the model's scenario, which is among `limits` until then.
