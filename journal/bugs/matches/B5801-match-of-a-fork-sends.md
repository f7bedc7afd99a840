# B5801. A match that was made from a staging fork sent messages to live worlds

**Found by** a review of the manual's caveats.

**How it showed.** `hub` accepted `vale*`. The template `vale` was forked as `vale-staging`, whose outbox was held. A match of the fork sent a message, and `hub` ran it. Its HTTP calls would have left too.

**Cause.** The steps that fill a match always released its outbox. A world knew that it was held, but not why.

**Fix.** A world knows whether it is a fork (`Outside::is_fork`). Any restored world is one, unless its restore says that it takes the place of a world that was none. So a path that forgets to say errs towards sending nothing.
A fork's matches are forks too. They open with their outboxes held, and expire with whatever is in them. `reprise outbox release` ends that for one world. A restore of a fork is still a fork.

No world of an earlier revision was told. One is taken for a fork if its outbox is held, it has taken no other's place, and it is no match. That also catches a live template that an operator is holding during the upgrade.

**Other ways.** Matches could inherit any hold. But every restored template is held until it is released, and the matches that players made meanwhile would stay held for good, and never expire.
Refusing the fork's messages at once would hand the items back, so that staging would play unlike the live game, and no release could send them.

**Test.** The scenario `match_of_a_fork_ships_a_crate`, which doubles a crate with the planted bug `matches-of-forks-send`, the old behaviour. Also `outside::a_match_of_a_fork_sends_nothing_and_a_match_of_its_original_does` on a real node,
and two tests in `world/tests/scenarios/lines.rs`.

**Cost.** A fork's match does not get the messages that it sends itself either, until it is released.
