# B5801. A match that was made from a staging fork sent messages to live worlds

**Found by** a review of the manual's caveats.

**How it showed.** `hub` accepted `vale*`. The template `vale` was forked as `vale-staging`, whose outbox was held. A match of the fork sent a message, and `hub` ran it. Its HTTP calls would have left too.

**Cause.** The steps that fill a match always released its outbox. A world knew that it was held, but not why.

**Fix.** A world knows whether it is a fork (`Outside::is_fork`). A copy or a fork is one, and a restore says whether the world whose place it takes was.
A fork's matches are forks too. They open with their outboxes held, and expire with whatever is in them. `reprise outbox release` ends that for one world. A restore of a fork is still a fork.

No world of an earlier revision was told. One *may be* a fork if its outbox is held, it has taken no other's place, and it is no match. So may a successor that an earlier command has filled.
The matches of such a world are held too, but do not expire while they have messages. At first it was simply taken for a fork. [A second reader](../../runs/second-reading-of-restores-in-nodes.md) found that
the matches of a live template that an operator was holding during the upgrade would then have dropped their messages.

**Other ways.** Matches could inherit any hold. But every restored template is held until it is released, and the matches that players made meanwhile would stay held for good, and never expire.
Refusing the fork's messages at once would hand the items back, so that staging would play unlike the live game, and no release could send them.

**Test.** The scenario `match_of_a_fork_ships_a_crate`, which doubles a crate with the planted bug `matches-of-forks-send`, the old behaviour. Also `outside::a_match_of_a_fork_sends_nothing_and_a_match_of_its_original_does` on a real node,
and three tests in `world/tests/scenarios/lines.rs`.

**Cost.** A fork's match does not get the messages that it sends itself either, until it is released.
