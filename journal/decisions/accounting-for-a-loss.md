# Saying what an accepted loss keeps

**The problem.** With two disks lost and one bad bit in the third's copy of the module, `recover --accept-loss` went back to before the module, gave up all 702 writes, and exited with 0 (O5).

**The rule.** The command works out the outcome before its first order, from the survey, by the same steps that it will order: cut back each log that no one can run, and take the best.
It prints that, and `--dry-run` stops there. If no module would be left it gives no order without `--allow-empty`.

| Question | Chosen | Why |
|---|---|---|
| Positions | As far as the copy has run, marked if that may be short. Times are read from the entries | A log has no positions. An exact one for a damaged copy needs a replay inside a node that other worlds share. After the cut the copy runs its log, so the real run usually has the exact one |
| How much was lost | The end of a damaged log, and of the archive. Otherwise it says that no one can tell | The writes were on the disks that are gone |
| The archive has more | Say so, with the `restore` command, and go on | The earlier life stays in the archive, so nothing is destroyed. Refusing would prolong nearly every such outage |
| Who reads the archive | The command. Without `--archive` it takes the nodes' folder if this machine has it, and never their store | A store needs the operator's own keys |
| The archive's last position | By a replay after the orders, if the snapshot is under 256 MiB. Otherwise only the time | Worlds must not wait for it |

**A wrong guess.** The first dry run said nothing of any world while the directory was stopped too, which is the usual case on three nodes: the empty nodes have no copies yet, so the
survivor does not know that it must stop. A dry run now forecasts every world without a primary that waits for the directory.
