# B1309. A POST with no body had no `Content-Length`

**Found by** the outside test of stores and services.

**How it showed.** A service answered 411.

**Cause.** The HTTP client writes no length for an empty body, and a module may not set that header.

**Fix.** POST, PUT and PATCH get a length of 0.

**Test.** `fetch::tests::a_post_with_no_body_says_its_length`.

**Cost.** None.
