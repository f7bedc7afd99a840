# B4004. An export that a German spreadsheet had saved multiplied some floats by a thousand

**Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** LibreOffice, set to German, opened and saved an export with no edit. The import then stored 125 for 0.125 and 26519 for 26.519, and exited with 0. It struck 43 of about 3,800 random floats.

**Cause.** There a point before exactly three digits marks thousands. Any other float with a point stays text, and so survived. The saved file had a plain `125`, which gave the import nothing to doubt.

**Fix.** An export never writes exactly three decimals. It adds a zero: `0.1250`, `3.9760e-130`.

**Other ways,** not built. An apostrophe would make those floats text for every other program, and a copy in `@marked` could only lead to a question.

**Test.** `no_float_is_written_as_if_its_point_marked_thousands`, in `cli/src/tables/round_trips.rs`. It fails without the fix.

**Cost.** A byte for each such float.
