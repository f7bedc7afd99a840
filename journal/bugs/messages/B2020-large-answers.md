# B2020. A 503 with a large page was not tried again, and a 200 with many headers was

**Found by** the outside test of the operator's tools.

**How it showed.** A 503 of 300 kB ended its call as `Unknown`. A 200 with 110 headers was taken for a broken connection.

**Cause.** An oversized response was final whatever its status, and the HTTP client reads 100 headers by default.

**Fix.** The status decides whether to try again. A response may have 1,024 headers.

**Test.** `fetch::tests::a_long_page_does_not_end_a_call_whose_failure_may_pass` and `a_response_with_many_headers_is_an_answer`.

**Cost.** None.
