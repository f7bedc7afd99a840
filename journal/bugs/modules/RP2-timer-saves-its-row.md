# RP2. A repeating timer that saved its own row fired without end

**Found by** trying other systems' bug reports on f116f0ee.

**How it showed.** `wages.update({ ...wage, paid_at: tx.time })` in a timer with a period of a minute ran hundreds of times in five seconds, and each run committed.

**Cause.** The reducer is handed the row from before the advance, so saving it put the due time back.

**Fix.** From revision 8, while a repeating timer's reducer runs, a write of that row with the due time that has just fired stores the advanced one (`store/src/fired_timer.rs`). It is in the host, so it covers both languages and modules that are already built.

| Other way | Against |
|---|---|
| Hand over the advanced row | Games read `due` to learn which beat this is, or how late it is. Three of our own test games do, and each would be wrong by a period, in silence |
| Cure it in the SDKs | Modules that are already built would keep the bug |
| Mend the row after the reducer has ended | A reducer that saves its row and then calls `sweep` would have read the old time, and noted it as its next sweep |

A job's last slice can be due at the very time of its next sweep, and then writes that time on purpose. The cursor says so, and such a write is left alone.

A timer that fires once is not changed. Its row has been deleted, so `update` fails, and `insert` sets a new timer, as it says.

**Tests.** `world/tests/scenarios/roles.rs`, seen to fail with the feature off. The simulator's random games have alarms that write themselves back, with the planted bug `write-back-rewinds-a-timer`.

**Cost.** One branch for each write, and a copy of the row's handle for each repeating timer (reasoned). A reducer can no longer ask to run again by storing exactly the time that has fired. Any other time does that.
