# N74. Headers of up to 120 kB were taken, where the limit is 64 KiB

**How it showed.** A request for `/v1/health` with one header of 70,000 bytes got 200, without a token. HTTP.md and SECURITY.md give 64 KiB as the limit.

**Cause.** Only the size of hyper's buffer was set. That is looked at when the headers so far are incomplete, and one read can fill the buffer well past it.

**Fix.** The headers' own size is bounded too (`server/src/http/mod.rs`).

**Test.** `security::strangers::headers_are_taken_up_to_their_limit_and_no_further`.

**Cost.** None.

**On a second reading** it held to the byte: for headers that were dribbled, pipelined, many, padded or a WebSocket's, and with a long address. Trailers are bounded too.
