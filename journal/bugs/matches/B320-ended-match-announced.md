# B320. A match that had just ended was announced

**Found by** the outside test of the fleet.

**How it showed.** Of 180 requests at the moment of expiry, 14 to 21 got 200 for a match that was gone a second later.

**Cause.** Any voter could announce it, and only the primary knows that the end has been proposed.

**Fix.** Only the primary announces a match that can expire, and not once it has proposed the end.

**Test.** The scenario `match_is_asked_for_as_it_ends`.

**Cost.** None.
