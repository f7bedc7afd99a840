# STALL-1. The directory's two voters differed, and the third node did not settle it

**Open.** It has not been reproduced. [A long sweep of seeds](../../runs/two-hundred-thousand-seeds.md) found it once, in seed 40056769 of edd49b40.

**How it showed.** A change that gave up node 3's seat took effect after two power cuts, with node 3 running. Node 2's copy then went wrong. All three stopped, and 17 s later node 3 still had no seat. No answer was wrong.

**What was tried.** The scenario `directory_is_disputed_on_two_seats` has either voter go wrong, at once or up to twelve seconds after the seat has gone, and reboots the other two at random. The third node settled the dispute in all of 150 seeds.

**A lead, by reading.** A node asks for a seat only if the directory's goal names it, and a directory in dispute can change no goal. So if the goal names a joiner that has died, no other node would step in. Restarting the two voters replays their logs, which ends a dispute.
