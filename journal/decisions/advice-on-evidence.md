# Advising a loss only on evidence

## The problem

In [the third night of 30,000](../runs/night-of-30000.md) a returning node logged that 123 of its copies had stopped, and that `recover --accept-loss` might be needed. No disk had been harmed.
The command asks every node before it acts, so it would have refused. But an operator who believes the log may go on to restore from the archive.

That night's logs were not kept, so its cause is not known. Reading the rule found two ways to the same words, and a test reproduces each.

| What the copy took for evidence | Why it is none | The rule now |
|---|---|---|
| Its peers have no copy, and its directory names no other voter | The world may have been deleted while the node was away, or the directory not be loaded yet. The alarm already allowed for that. The copy's reason for not serving did not, and is logged too | A copy says that it has stopped only when it raises the alarm |
| Every voter's last hello says that it has no primary | A copy that finds a primary tells no one, so that hello may be from before the last election. It counted if this copy had also learnt, from a node that has since gone, that its own log is behind | Only a hello that has come since this copy last had a primary counts |

The first is the likelier. A node of that night had about 110 matches, all of which ended during its 50 s away, and a starved primary of the directory would have kept it from dropping them.
The second needs a learner that speaks and then goes, beside a primary that is in reach and silent.

## Options

| Option | Verdict |
|---|---|
| Wait longer than one time-out before advising | Not built. A starved node was silent for a minute, and a wait is no evidence |
| Forget a hello once there is a primary | Not built. The rule for two seats, which bears on safety, also reads them |
| Compare a hello's epoch with the log's | Not built. An empty disk stays in epoch 0, so the real case would never be advised |
| **Note who has spoken since the last primary** | Built. A copy with no primary repeats its hello, so a real loss is advised at most one repeat later |

The survey that the command takes still counts an unlisted world's copy as incomplete, since it goes by the newest directory of all the nodes.

## What was checked

`deleted_while_a_voter_is_away` failed in 6 of 6 seeds before, and passes in 40 of 40. `no_loss_is_advised_on_hellos_from_before_the_last_primary` failed before.
A trial check in 250 storms, before the changes, failed any advice with fewer than two harmed copies. It found one, and that was right: two of the directory's voters had been declared lost. So storms reach neither case, and the check was not kept.
