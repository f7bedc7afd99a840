# S3. The receipts of abandoned sessions filled every copy's memory

**How it showed.** One guest made calls without acknowledging them, hung up, and began again. With results of 60 kB all three nodes died in ten seconds,
and a restart brought the receipts back.

**Cause.** One session's receipts were bounded, but not their sum, nor the sessions that one caller leaves behind.

**Fix.** From revision 5, sessions and their receipts are weighed (`sessions/holdings.rs`). Guests, accounts and issued tokens each have a room of 256 MiB,
and a caller may hold a sixteenth of what is free in it. A receipt is never dropped early, so room is refused beforehand, as `overloaded`. A session that
holds under 2 KiB may always call, so nobody who is playing is stopped. Once sessions with no connection take twice the room, that kind of caller opens no more.
A ring of receipts also gives back the memory that is no longer counted.

**Tests.** `world/tests/scenarios/hoarding.rs`, which also has 5,000 guests come back at once, each holding 60 kB.

**Cost.** Each call updates a sum. While a crowd of hoarders holds the room, others of their kind can have only 16 calls unacknowledged. Some 7,000 guests who each
leave a result of 60 kB behind keep other guests from joining that world until those expire. That is part of S17.
