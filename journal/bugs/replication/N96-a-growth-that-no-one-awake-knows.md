# N96. A harmed founder and a read copy that both missed the growth let a loss be accepted

**Open,** but for the advice. Nothing is lost unless an operator accepts the loss against it, and what the voters hold is then set aside.

**How it showed.** In an attack on the fix for [N81](N81-lone-voter-behind-its-learner.md). A read copy is off while a lone founder takes on other voters. The founder is then harmed, and the two run while the voters are off.
Both said that two copies were harmed, and advised accepting the loss. That was already so if the founder had been wiped, or had been put back and led before the read copy reached it.
N81's fix added the founder that is put back and is reached first.

**Cause.** No node that runs has heard of the other voters, so the survey does not wait for them.

**What is mended.** The advice. A copy that knows of one seat now says to start the other voters if the cluster has ever had any, and to accept the loss only if it has had none. The operator knows which.

**Why the command cannot refuse.** The two have, bit for bit, the state of a cluster that never grew, whose world is promised to go on from the read copy's log (LIVE-9).
A growth could wait until every read copy has heard of it, but one that was removed while it was off can still return.
To undo N81's fix would leave the two older ways, and a world that never grew could then go on from its read copy only by wiping its one voter, with every other world on it.

**Test.** Of the advice, on real nodes: `time_alone::its_advice_is_to_start_any_voters_that_it_may_have_forgotten`.
`known_bugs::a_harmed_founder_and_a_learner_that_missed_the_growth_give_up_no_voters`, in the replication crate, is expected to fail.
