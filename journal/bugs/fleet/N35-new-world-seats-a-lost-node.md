# N35. A world that was created after `node lost` waited for the lost node

**How it showed.** `reprise-chaos --proxy --operator --machines --seed 7107 --rate 600` broke `liveness`. Node c had been declared lost, and a rebooted while a restore created a world.
That world asked for `node lost c`, and a was not ready until c was replaced. dce1050 does the same.

**Cause.** A new world was founded with the last lives that the directory had seen, even one whose disk was fenced. Here a's was out of date too, so a was a stand-in, and a
stand-in counts a loss only if it has heard the command during its present life.

**Fix.** The call that creates a world names the disks that its node knows to be lost, and the directory seats none of them while it has two others. A world may so be founded with two seats.
The steward adds the third when a node is ready, as for [N22](../replication/N22-one-founder-never-grows.md).

**Test.** `seats::a_new_world_has_no_seat_on_a_lost_machine_and_gets_its_third_from_the_next`, and `founding-with-two` in the model.

**Cost.** `create_world_for` has one more argument, of eight bytes for each disk that has ever been lost, and every creation uses it.
