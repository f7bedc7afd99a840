# A founding that no one is left to have witnessed never begins

**Open.** It was found by `reprise sim --seed 920447`, when the control plane was first paced, and fails the check of liveness. Later changes move the seed.

Node 1 draws the founding's id while it is cut off. Nodes 2 and 3 restart before they hear of it, so neither is a witness. Node 1 passes the id to node 2, and is then wiped before the directory has any entry.
All three now have the id and an empty log. Only a founder that was there when the order was given may stand with an empty log, so none does.

That refusal is the design, and nothing was ever acknowledged. But the simulated operator only repeats a plain `cluster init`, and the nodes say only that they know of no primary.
They should name the remedy, and the simulated operator should apply it. This was read from the trace, and no remedy has been tried.

This is what is left of [B203](../replication/B203-empty-founders-found-again.md). Seed 9 of 9a9d4030d seems to be the same: its first founder died as it wrote the founding and was later wiped, and both others restarted in between.
That death and that wipe are not enough by themselves, as `a_cluster_begins_although_the_first_founder_dies_with_its_news_and_is_then_wiped` shows.
