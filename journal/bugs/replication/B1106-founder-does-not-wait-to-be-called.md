# B1106. A founder that was put back to its first moments led at once, with its peers in reach

**Found by** seed 930000958 of 38b04800. It was not shown on real nodes, since it needs a stop within milliseconds of the founding.

**How it showed.** A lone founder lost power after its second entry, so its log went on in a second file. The cluster grew to three. Then the founder lost power and that file. Six milliseconds after its start it led the directory, with 2 of 67 entries.

**Cause.** A lone voter that has rebooted waits half a second to be called. But the directory's first seat names no life, so a founder that has yet to seat itself counts as a learner, and did not wait.

**Fix.** It waits too, if it has ever stood (`wait_for_a_call`).

**Test.** `growth::a_founder_that_is_put_back_to_before_it_had_its_seat_waits_to_be_called_too`, which failed without the fix.

**Cost.** Half a second, for a founder that restarts before it has its seat.

**Left.** If no one calls in that time, this is [N46](N46-two-histories-from-one-founder.md). The seed shows that it takes no old image: a reboot and the loss of the log's newest files will do, if the older ones are from the time alone.
Storms deal that fault, so a seed may yet fail by it.
