# B9806. An event that an upgrade reducer emits reaches no one

**Fixed.** **Found by** the outside check of Rust modules at 2f4e801e.

**How it showed.** A publish changed no table, and its upgrade reducer emitted one event. None of three watchers heard it, and each had its view loaded again and was told that it may have missed events, in 3 runs of 3.
In the control the upgrade reducer sets a timer that emits the event at once. All three hear it, and no view is loaded again.

**The promise.** `docs/guide/modules.md`: "An event reaches those who are subscribed to it when its transaction commits". UPG-6: "Views carry on, with every event".
The guide says that a view is loaded again if it reads "a table that is written by the upgrade reducer". That mends a table's rows, but an event is simply gone, and the guide does not say so.

**Cause.** Read. The executor (`crates/executor/src/running/catalog_versions.rs`) counts an event as a write to its table, which ends every feed of that table, and then clears the events.

**Fix.** From revision 9 (`events_follow_the_switch`) a switch whose reducer has emitted events takes a second position, with the same tables. Views are carried over at the first, and hear the events at the second as they would any others. A replay can halt at the first, and the history lists the publish there.

**Why a position of its own.** Three ways that change no log were worked through, and each can lose the event in silence.

- At the switch's position, after the news of it: a client that is cut off between the two resumes from there, as if it had heard.
- With the switch reported one position earlier: that is also the old schema's last position, from which another client may resume.
- With the next entry: an idle world has none, and a copy that starts from a snapshot in between never has the events.

**A slip on the way.** The first version looked for the events only in the output, from which a transcript takes them. So `history` counted one position fewer than the world, and failed its check of the hashes. The test of a replay caught that.

**What is left.** A view that also reads a table which the reducer wrote is loaded again, as the guide says, and is told that it may have missed events.

**Tests.** `those_who_watch_an_event_hear_the_one_that_the_upgrade_reducer_emits` on real nodes, the positions in `world/tests/scenarios/switches.rs`, and a replay in `past/tests/stories/reading.rs`. The simulator's fourth orchard now emits such an event, and its model has the rule. The script no longer shows the bug.

**Cost.** One position. Checking a replay that halts at any step of an upgrade takes a second replay.
