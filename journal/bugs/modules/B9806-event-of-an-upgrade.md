# B9806. An event that an upgrade reducer emits reaches no one

**Open.** **Found by** the outside check of Rust modules at 2f4e801e.

**How it showed.** A publish changed no table, and its upgrade reducer emitted one event. None of three watchers heard it, and each had its view loaded again and was told that it may have missed events, in 3 runs of 3.
In the control the upgrade reducer sets a timer that emits the event at once. All three hear it, and no view is loaded again.

**The promise.** `docs/guide/modules.md`: "An event reaches those who are subscribed to it when its transaction commits". UPG-6: "Views carry on, with every event".
The guide says that a view is loaded again if it reads "a table that is written by the upgrade reducer". That mends a table's rows, but an event is simply gone, and the guide does not say so.

**Cause.** Read. The executor (`crates/executor/src/running/catalog_versions.rs`) counts an event as a write to its table, which ends every feed of that table, and then clears the events.

**No fix was tried.** Hand the events to the feeds that have been carried over, as the first of the new schema.

**Test.** `modules-6/b9806_event_of_an_upgrade.py` is expected to show it.
