# B4010. An old client reads a converted column once its name or type has come back

**Open.** **Found by** the outside check of clients at b27bd50b, beside [B1907](B1907-converted-column.md). 495c5681 has it too.

**How it showed.** One release renamed a table and turned kilos into grams, and the next gave the table its old name. The first release's client read 9,000 for 9. It also misread a column that a function had narrowed, and that later grew back with no function. RUN-14 says that it is closed.

**Cause.** In `world/src/game/former.rs`, `conversion_for_today` looks the table up by the name that the function had, and `converted_column` compares only types.

**No fix was tried.** The world has the record of both conversions, so one should be possible.

**Test.** `operator-1/b4010_conversion_is_lost_on_the_way_back.py` is expected to show the first, and with `narrow` the second.
