# B409. A call that a service had taken ended as `Refused`

**Found by** the outside test of the connectors.

**How it showed.** An answer was lost, and the secret was then set again with curly quotes. The retry could not be built, which counted as a refusal.

**Cause.** A request that cannot be built was taken never to have left. But a secret's value can change between attempts.

**Fix.** It is a refusal only if it cannot be built with empty secrets either. Otherwise it is `Unknown`, and says why.

**Other ways.** The first version kept trying such a call. That hid the bad secret for an hour.

**Test.** `fetch::tests::a_secret_that_fits_no_header_does_not_prove_that_no_attempt_has_left`.

**Cost.** None.
