# K18. A gateway went on answering from a directory that had been caught wrong

**How it showed.** In the simulator, a player's query of a live world got the final error `there is no world`, after the node's copy of the
directory had been stopped.

**Cause.** A gateway kept its last listing until a rebuilt copy had passed that listing's position.

**Fix.** When a state of the directory is given up, the gateways go back to the last listing that a majority bore out, and ignore whatever
else that state says. They close the connections whose world or token is not the same there, and say `unavailable` for what it lacks until
the directory serves again. That listing shares rows with the state, so it is audited first, and is dropped if it has the flipped bit too.

**Test.** The scenarios `wrong_listing` and `flipped_listing`. The planted bug is `keep-wrong-listing`.

**Cost.** While a node rebuilds its directory, it refuses the worlds and tokens of the last moment before the fault, or all of them if the
agreed listing was spoiled.
