# B2903. A rebuilt repeating job's totals go on from period to period

**A cost of the fix to B801, which is kept.** The outside check of clients at e74c00ea saw a payday of one slice book 100, 200 and 300, where it had booked 100 each time.

The last slice used to store nothing, which is why the cursor stayed stale. So a total began again only while the table fitted one slice, and otherwise went on from the last slice but one.
Now a job always keeps what its reducer did, as the guide says. A total for each period must be set back when the sweep ends, which is an upgrade step.
