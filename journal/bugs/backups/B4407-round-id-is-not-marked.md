# B4407. One long id in a hundred was left unmarked, and the saved export was refused

**Found by** the outside check of [B4013's fix](B4013-workbook-rounds-integers.md).

**How it showed.** LibreOffice saved 76561198000000100 as `7.65611980000001E+016`, and the import refused the file.

**Cause.** The export counted significant digits, and left a number that loses none unmarked. The import cannot know that it lost none.

**Fix.** Every integer of more than 15 digits is long, whatever it ends in.

**Test.** `only_a_long_integer_is_marked_and_an_edit_of_one_goes_in` in `cli/src/tables/round_trips.rs`. Before the fix it asserted that such a number has no mark. It fails without the fix.

**Cost.** A few more apostrophes.
