# B1311. A `Retry-After` that was a date was ignored

**Found by** the outside test of stores and services.

**How it showed.** The service was called again within half a second.

**Cause.** Only a number was read.

**Fix.** `httpdate` reads the other form. A wait is still cut to five minutes, which the guide now says.

**Test.** `fetch::tests::a_service_may_name_the_date_on_which_to_ask_again`.

**Cost.** None.
