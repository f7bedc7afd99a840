# B4501. Under a reissued token, another call under a used key runs

**Open.** **Found by** the recorded check of the core at dae2a5ad, in 2 of 4,590 keys. b27bd50b has it too, and 495c5681 runs even the same call twice ([B2007](B2007-key-runs-twice-under-a-new-token.md)).

**How it showed.** A backend called `act(1)` under a key, and its token was revoked and issued again. `act(2)` under that key then ran, where RUN-8 promises 409. A retry of `act(1)`, which had run, got 409.

**Cause.** `receipt_for`, in `world/src/inputs/keyed.rs`, lets a namesake's receipt answer only the same request, in case two names share their 24 bits. The new token's own receipt then hides the first.

**No fix was tried,** since it was found too late. A namesake's receipt could give 409. That would be wrong for one pair of names in 17 million, and only under the same key.

**Test.** `core-4/b4501_new_token_reuses_a_key.py` is expected to show it.
