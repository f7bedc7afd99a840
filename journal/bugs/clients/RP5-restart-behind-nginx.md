# RP5. A rolling restart behind the manual's nginx failed calls for ten seconds

**Cause.** nginx shuns a server for ten seconds after one refused connection, and three quick restarts had it shun all three. The manual left out the `upstream` block.

**Fix.** The manual gives it, with `max_fails=0`. The study that found this saw that setting mend it; it has no test here.

**What is left.** One or two calls in a run still get 503, from a node that has just started. nginx could repeat those only if told to repeat every failed `POST`, which might run a call twice. The manual says to retry. A node that is not yet serving could pass the call on instead.
