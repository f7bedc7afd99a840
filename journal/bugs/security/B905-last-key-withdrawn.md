# B905. A withdrawn key stayed valid if no usable key was left

**Found by** the outside test of access.

**How it showed.** The issuer published an empty set, or one with only a P-521 key. Tokens that the old key signed were still accepted.

**Cause.** A set with no usable key was an error, and every error was taken for an outage, during which the last keys stay.

**Fix.** Any set that can be read replaces the last. An empty one refuses every token, and the log says why. A file that is empty at the start still stops the node.

**Test.** `sign_in::a_withdrawn_key_stops_working_even_if_it_was_the_last`.
