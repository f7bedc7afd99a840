# B1313. On a thin link, the archive never caught up after an outage

**Found by** the outside test of stores and rewinds.

**How it showed.** 241 MB were sent, and 0.3 MB arrived.

**Cause.** Every request was given up after 30 s, however well it advanced.

**Fix.** An upload has 30 s and the time for its bytes at 16 KiB/s. Any other request is given up only after 30 s of silence.

**Not done, or failed.** The first fix told an upload by `HttpRequestBody::is_empty`, which `object_store` 0.14.3 has the wrong way round for a file. Its test only shortened the library's own timeout, and passed, while the script still showed the bug.

**Test.** `store_answers::a_large_upload_may_take_longer_than_a_small_request_may`, which really takes 32 s.

**Cost.** A full segment's upload that hangs is given up after nine minutes. The alarm still rings after 30 s. `AWS_TIMEOUT` has no effect.
