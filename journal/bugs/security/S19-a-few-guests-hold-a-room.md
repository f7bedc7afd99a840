# S19. A few guests held the room for large answers

**How it showed.** 83 guests from one address read large HTTP answers at 4 kB a second. Another player's query for 40,000 rows then got 429, for as long as they went on (also K30).

**The cause.** Shares were by identity, which is free. And what had once been let in stayed, however full the room became.

**The fix.** HTTP answers are in the node's one room ([S6](S6-unread-views.md)), with a share for the guests of an address. So are rows that wait to be written as JSON, and those of a
PostgreSQL portal, which were not counted. A connection whose party holds more than is free is dropped. K30's other two rooms are those of live queries (Q7) and of receipts (S17).

**The test.** `the_guests_of_an_address_have_one_share_for_answers_that_they_do_not_read` in `tenants/crowding.rs`.

**What it cost.** Guests who share an address with a hoarder are refused large answers along with it.
