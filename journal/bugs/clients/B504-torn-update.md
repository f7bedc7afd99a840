# B504. C# and Rust showed half of a transaction when a widened number did not fit

**Found by** the outside test of clients and views, and as B1402 by the outside review of the design.

**How it showed.** A payment took a purse past 2³². The client closed, but showed the debit without the credit. C# also showed a null row.

**Cause.** C# narrowed each row as it showed it. Rust checked the numbers after it had queued the news of the update.

**Fix.** C# narrows a row as it is written, before any is shown, and leaves entries that were never shown out of its rows. Rust takes back the news before the game hears it.

**Test.** `no_part_of_an_update_is_shown_if_one_of_its_numbers_does_not_fit` in the conformance suite.

**Cost.** C# translates each row of a table with a grown column twice.
