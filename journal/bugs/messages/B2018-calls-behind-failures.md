# B2018. 256 failing calls stopped every later call to their host

**Found by** the outside test of the operator's tools.

**How it showed.** A sound call got no attempt in 40 s.

**Cause.** Each pass walked only the first 256 calls of a host, resting or not.

**Fix.** Resting calls are kept apart, in order of when they are due, and new ones are taken from a cursor. The two take turns. A pass looks only at the calls that are under way.

**Test.** The scenario `call_waits_behind_many_that_fail`.

**Cost.** A few dozen bytes for each resting call.
