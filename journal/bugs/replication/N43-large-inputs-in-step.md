# N43. Attempts at a publish were logged one a round

**How it showed.** In seed 683 an owner had tried one publish again and again while the world was down. Once it was serving, the attempts were answered one every five seconds, and the last not within 20 s.

**Cause.** A primary dropped whatever it had no room for among its uncommitted entries, and two large modules fill that room. A gateway repeats a publish seldom, so as not to log it often, and those that
began together are repeated together. So each round let one through. [N39](../storage/N39-entry-larger-than-the-room.md) had only made it one and not none.

**Fix.** An input of over 8 KiB that has no payer waits in the primary until there is room, behind the small ones. A repeat of one that is waiting is dropped.

At first it waited for as long as the epoch lasted. So what gateways had given up on could fill 64 MiB for each world, outside any caller's share, and nothing kept a repeat from being logged after its
receipt had expired. Now it goes once it has not been repeated for two request timeouts (`replicator/held.rs`).

**Test.** The scenario `publishes_in_step`, the seed, and `an_input_keeps_its_place_while_it_is_repeated_and_goes_once_it_is_not`.

**Cost.** A primary may hold 64 MiB of such inputs for a world, until ten seconds after their gateways have given up. More than that are still dropped and repeated.

**Last change.** Another reader has read it and found no fault.
