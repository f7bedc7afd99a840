# B1301. `restore` took a spoiled listing for the end of the log

**Found by** the outside test of stores and rewinds.

**How it showed.** One page was answered with 200 and an error document. The restore exited with 0 and 7 of 40 writes.

**Cause.** `object_store` gives every field of a listing a default, and checks neither its root nor `IsTruncated`.

**Fix.** The HTTP client under it checks both, and has the request repeated (`server/src/storage/bucket/transport.rs`).

**Test.** `store_answers::only_a_whole_listing_is_believed`.

**Cost.** Each page is parsed twice.
