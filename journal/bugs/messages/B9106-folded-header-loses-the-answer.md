# B9106. A service's 200 with a folded header is taken for a broken connection, so the call is repeated and ends as `Unknown`

**Open.** Found by the outside test of the connectors at 2f4e801e.

**How it showed.** A shop answers each attempt with 200, and breaks one header over two lines. With `retry_for` of five seconds it is called five times, and the reducer gets `Unknown`. By default that would go on for an hour.
It showed in every run. The control's header has one line. A space before a header's colon has the same effect.

**The promise.** The guide to outside calls: the outcome is "`Delivered` with the last response". RFC 9112, section 5.2, requires a user agent to accept such folding. It takes an old server or proxy.

**Cause, as read.** The client in `server/src/fetch/mod.rs:92` keeps `hyper`'s strict defaults.

**A fix to try.** Turn on `http1_allow_obsolete_multiline_headers_in_responses` and `http1_allow_spaces_after_header_name_in_responses`.

**Script.** `tests/known-bugs/connectors-6/b9106_folded_header_loses_the_answer.py`.
