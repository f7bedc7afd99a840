# S4. A guest's HTTP queries built gigabytes of JSON at once

**How it showed.** 240 queries, each of 2,000 small rows under a name of 16,000 letters, took a node past 2.5 GB.

**The cause.** An answer is charged for once it is written, and each request had a thread of its own to write on.

**The fix.** A node writes four large answers at a time, and charges for each before the next begins. Whether rows are small is decided by their JSON, and not by their packed size alone.

**The test.** `only_a_few_large_answers_are_written_at_once` in `tenants/guests.rs`.

**What it cost.** Large answers wait for each other, but for the owner's.
