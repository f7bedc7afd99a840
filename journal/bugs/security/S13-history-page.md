# S13. One page of history killed a node

**How it showed.** A world had one row of 500 kB, three times. A request for its history took each node past 2.5 GB.

**The cause.** The page was one tree of JSON, with every change of 40 transactions, and was not counted among the unread answers.

**The fix.** A transaction is cut down to 512 KiB (`past/src/abridging.rs`): by its packed bytes as it is found, and by its JSON before that is built. It says what was left out.
The page is written one transaction at a time, and is held as any large answer is.

**The test.** `a_page_of_history_leaves_out_what_is_too_large_and_says_so` in `tenants/guests.rs`.

**What it cost.** A new field, `omitted`. Only `reprise history` shows a larger transaction whole.
