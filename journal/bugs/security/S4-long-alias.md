# S4. A guest's HTTP queries built gigabytes of JSON at once

**How it showed.** 240 queries, each of 2,000 small rows under a name of 16,000 letters, took a node past 2.5 GB.

**The cause.** An answer is charged for once it is written, and each request had a thread of its own to write on.

**The fix.** A node writes four large answers at a time, and charges for each before the next begins. Whether rows are small is decided by their JSON, and not by their packed size alone.

**The test.** `only_a_few_large_answers_are_written_at_once` in `tenants/guests.rs`.

**What it cost.** Large answers wait for each other, but for the owner's.

**The original case, run again,** still grew a node by 1,150 MB, of which the nine answers that had room were 290. Each of the other 231 was written in full, in a buffer that doubled as it went, and only then refused, and the allocator
kept what they left. Rows whose JSON passes 1 MiB are now measured, given room, and only then written, in one allocation. The node grew by 416 MB. The test is `a_large_answer_that_has_no_room_is_not_written`,
which grew by 640 to 800 MB without that. Such an answer is now turned into JSON twice, and its first megabyte three times.
In a release build, on a busy machine, that took a thread 14 ms instead of 5 for 1.2 MB of ordinary rows, 264 instead of 142 for 31 MB of them, and 27 instead of 16 for the 32 MB above.

**A reducer's result had the same fault.** 240 calls that each returned 8 MB of JSON, of which nine had room, grew a node by 350 to 385 MB. A result of over 1 KiB, packed, is now measured and given room first too,
and so is turned into JSON twice. The node grows by 64 to 132 MB. The test is `nor_is_a_reducers_large_result`.

**On a second reading** that held. A result of up to 1 KiB is still written first, but types nest only 16 deep, so its JSON is about 1 MB at most, and 240 of those grew a node by 72 MB. Results that wait for their turn
hold their types uncounted, but did not pile up: with a type of 1 MB, a node grew by 320 MB for 900 calls and 427 MB for 3,000.
