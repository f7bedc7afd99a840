# B8905. `reprise node zones` named hundreds of worlds when one copy was catching up, and overlooked the directory's moves

**Found by** the outside test of a launch night at 2f4e801e. The second fault, K8-28, was found by reading.

**How it showed.** One world got a read copy, and the command said that a zone's restart would stop 16 others. While the balancer moved 48 of 600 worlds, it said up to 481.

**Cause.** `/v1/ready` fails for any one copy, and the command then took all of that node's voters for absent. It also took each joiner that was catching up to displace a sound voter, since the list did not say whose seat it would get. The directory's own joiners were not listed at all.

**Fix.** A node that is not ready is asked which worlds it is not ready in (`GET /v1/unready`), and each world is judged by its own copies. A node that is behind with the directory still counts for none.
The list of worlds has each one's `leaving`, and the directory's seats. Only a joiner in the zone that is to restart can do harm, and only by taking the seat of a leaver outside it.

The new route needs no token. Sending one would mean showing it to whoever has a dead node's address, and the ids that it gives were in the probe's refusal already.

**Tests.** `zones::a_copy_that_does_not_serve_counts_against_its_own_world_and_no_other` on real nodes, and `nor_the_directorys` and `a_move_within_a_zone_holds_up_no_restart` beside the command.

**Cost.** One more request to each node that is not ready.
