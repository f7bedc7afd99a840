# B402. After a restart, a world refused a sender that it accepts

**Found by** the outside test of the connectors.

**How it showed.** Dozens of messages were refused with "`east` takes no messages from `west`" while the nodes restarted.

**Cause.** The primary empties a stranger's parcel before logging it, and the world must refuse an emptied one. It judged that by a state that had yet to replay the `accept`.

**Fix.** A primary takes no parcel until its state has run what earlier primaries logged. From revision 7 it logs an emptied parcel as `Unaccepted`, which the world passes over if the sender is accepted by then. The sender repeats it.

**Other ways.** Waiting until the copy serves was the first mend. It is not enough: a replica can confirm an `accept` that a serving primary has yet to run.

**Test.** The scenario `receivers_primary_is_behind_an_accept`, and a check in every run that no accepted sender's message is taken empty. With `Unaccepted` switched off, that check also failed 2 of 16 seeds of another scenario, with no fault at all.

**Cost.** Messages wait for the replay.
