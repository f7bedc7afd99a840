# R8. A world with two seats never served again once one of them was declared lost

**How it showed.** One voter was declared lost and its seat given up, and then a second was lost. The survivor had every write, and said `this copy is catching up`
for ever, beside idle nodes.

**Cause.** The survivor was elected, and could commit with a learner's help. But a read needs two seated lives, so no copy served. The steward repaired only worlds
that served, and only a joiner that served asked for a seat.

**Fix.** Repair no longer waits for what only a repair can bring about. When one of two seats is lost, the primary reports to the steward all the same, and a joiner volunteers
as soon as it has a state. The primary heeds such a volunteer only while it has that need itself. The directory can give no order then, so it seats any node that could vote.
The primary's status says what it lacks. The change is the usual joint one, with the usual quorums, and a joiner must still have flushed the log.

**Test.** `losses::a_world_that_loses_one_of_its_last_two_voters_goes_on_with_any_new_machine`, and the scenarios `two_voters_lost_in_turn` and `two_directory_voters_lost_in_turn`.

**Cost.** A byte in a volunteer's message. Such a joiner is seated before its hashes have been compared, since one voter cannot make a majority.
