# RP8. A page could not post JSON with its usual header

**Cause.** The answer to a preflight allowed only the headers that the console sends.

**Fix.** It also allows `Content-Type`, and those that pages' libraries commonly add for caching and tracing. A wildcard would also let a page send the headers of proxies and peers.

**Test.** `proxies::a_page_may_send_the_headers_that_its_libraries_add`.
