# N23. A large import can be half applied

**This is open, and no fix has been tried.**

**How it showed.** The command and two nodes were killed during an import of 400,000 rows. The world was left with 75,296 of them.

**Cause.** A file of over 1 MiB goes in several transactions, each of which is visible at once.

**A fix to try.** Stage the rows out of sight and switch at one position, as an upgrade does with a table that it converts.

**Test.** `tests/known-bugs/promises/import_is_half_applied.py`, which is expected to fail.
