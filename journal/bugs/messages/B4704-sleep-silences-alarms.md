# B4704. Sleep silenced the alerts for failed timers, failed outcomes and a stalled outbox

**Found by** the outside check of the core. Release 495c5681 has it too.

**How it showed.** A world with a failed timer and a held outbox fell asleep, and no node had their series any more. `OutboxStalled` needs ten minutes and sleep five, so it never rang for a held outbox.

**Cause.** A sleeping copy left out all but three series, to keep the page short on a node with thousands of worlds.

**Fix.** It also has those three alerts' series, unless they are 0. Its meter had kept the figures all along, and whatever changes them wakes the copy.
A copy that starts asleep has them once it has had its turn to wake, which `/v1/ready` waits for.

**Another way,** not built. Keeping such a world awake would hold every restored world in memory until its outbox was released.

**Test.** `node/tests/greetings/sleepers_metrics.rs`.

**Cost,** reasoned. Up to three more lines for a sleeping copy.
