# B9506. Small faults of Lanternfall's page and the console

**Open.** Found by the outside test of the web pages at 2f4e801e.

**How they showed,** in Chromium, with the demo's three nodes:

- After a reconnection, chat lines come from "Someone": 31 of 50 lines after four cuts.
- Buying with a full pack burns the oldest lantern with no warning, unlike crafting. A double click on Buy succeeds, and ends on "No such offer".
- A name of 12 Japanese characters is "too long" for a field that takes 16. A price of -5 shows "must be u64".
- A diagonal step at the map's edge stops the hero. A player whose `location` row has been deleted cannot move until they reload.
- The card of a failing tick does not name the timer's row.
- With two nodes down, the live node's copies read "down".
- Enter on a query with `EVERY` says "subscribe" where the button says Watch. `UPDAT x` says "expected SELECT".

**Causes.** Not traced. Each seems to lie in its page, and no fix was tried.

**Script.** None yet. The steps above are for a test in `tests/browser`.
