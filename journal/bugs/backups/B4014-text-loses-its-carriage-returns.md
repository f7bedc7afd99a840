# B4014. A spreadsheet changes text with a carriage return, a NUL or over 64 KiB, and the import stores that

**Open.** **Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** LibreOffice saved a stamped export with no edit. Text lost its carriage returns and NULs, and a text of 70,000 characters was changed. By way of `.ods`, tabs went too.

**Cause.** An export neither escapes nor copies such text, so the import takes the result for an edit.

**No fix was tried.** A digest of such a cell in the stamp would let the import ask, as it does about a rounded float. JSON is not affected.

**Test.** `operator-1/b4014_text_loses_its_carriage_returns.py` is expected to show it. It needs LibreOffice.
