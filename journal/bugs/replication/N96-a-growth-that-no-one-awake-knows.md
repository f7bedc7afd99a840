# N96. A harmed founder and a read copy that both missed the growth let a loss be accepted

**Open,** for an operator who says that there are no other voters when there are. That has no fix.

**How it showed.** In an attack on the fix for [N81](N81-lone-voter-behind-its-learner.md). A read copy is off while a lone founder takes on other voters. The founder is then harmed, and the two run while the voters are off.
Both said that two copies were harmed, and advised accepting the loss. That was already so if the founder had been wiped, or had been put back and led before the read copy reached it.
N81's fix added the founder that is put back and is reached first.

**Cause.** No node that runs has heard of the other voters, so the survey does not wait for them.

**Fix.** If no copy of the directory that answers knows of a second seat, `recover --accept-loss` changes nothing. It says to start any other voter, and goes on only with `--no-other-voters`. The operator knows which is true.
An earlier fix put that advice only in the nodes' logs, which whoever runs the command need not have read.

The directory decides for every world. If it knows of a second seat, it lists the node that has it, and the survey waits for that node.
Any directory that goes back may still have forgotten later nodes, so the command and its dry run now say so. That takes two more harmed or lost voters, and is the loss that is being accepted.

**Why the command cannot decide by itself.** The two have, bit for bit, the state of a cluster that never grew, whose world is promised to go on from the read copy's log (LIVE-9).
A growth could wait until every read copy has heard of it, but one that was removed while it was off can still return, and nothing may wait for a read copy (FLT-13).
An archive could know of the growth, but a cluster need not have one. So the only rule that never loses the voters' writes also never revives the world that has no others. Those writes stay on the voters' disks.
To undo N81's fix would leave the two older ways, and a world that never grew could then go on from its read copy only by wiping its one voter, with every other world on it.

**Test.** `time_alone::it_accepts_no_loss_unless_told_that_it_has_forgotten_no_voters`, on real nodes.
The rule itself is unchanged, so `known_bugs::a_harmed_founder_and_a_learner_that_missed_the_growth_give_up_no_voters` is still expected to fail.

**Cost.** A cluster of one node needs one more flag to accept a loss.

A second reader, who judged from this page alone, could not refute its argument.
