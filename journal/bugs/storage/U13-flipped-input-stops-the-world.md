# U13. A bit that flipped in a waiting call committed an entry that no copy could read

**How it showed.** A bit flipped in the reducer's name of a call that waited in the primary's scheduler. All three copies stopped at its
entry, for good. A flip in its arguments would have been run on all three.

**Cause.** The primary encoded whatever it held, and nothing said what the gateway had meant.

**Fix.** A `Proposal` has the checksum of its encoded input from where it was made. The primary checks the very bytes that it puts in the
entry, drops an input that fails, and reports that. The gateway repeats it. It checks a session's call before it does, and closes the
connection if its own copy is spoiled, so that the client repeats it; an HTTP call then ends as `unknown`. A throttled call is checked
before its refusal is made of it.

**Test.** The scenario `flipped_input`, the simulator's fault `InputFlip`, and `a_call_in_which_a_bit_has_flipped_is_not_repeated`. The
planted bug is `trust-any-input`.

**Cost.** A gateway encodes and hashes each call twice more, and the primary hashes it once; this was not timed. A forwarded input is 8
bytes longer.
