# B9944. The nodes' private URLs took the turns of a silent proxy

**Found by** the outside check of the new search, before it was released. 2f4e801e had it too, and the fix of [B8408](B8408-another-spelling-of-a-url.md) made it worse.

**How it showed.** A proxy was silent for 8 s, and a player who could reach nothing else was back 15 s after it. At 2f4e801e that was 11.

**Cause.** Silent nodes share one wait, so the only URL that had ever answered was dialled once in 16 s.

**Fix.** A front door's wait runs from its own last dial. After outages of 2 to 12 s the player was back within 3.1 s, where 2f4e801e took up to 15.

**Tests.** `nodes_that_cannot_be_reached_do_not_take_the_turns_of_a_silent_proxy`, which was seen to fail, and is replayed in TypeScript and C#.

**Cost.** Up to twice as many dials while the proxy is silent, of which half lead nowhere.
