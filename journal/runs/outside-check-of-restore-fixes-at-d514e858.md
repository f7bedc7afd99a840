# An outside check of the fixes to restores, at d514e858

It covers B4901, B4902, B4905, B4909, B4910, B4913, B4915, B5102 and B5104. Every run was of the release binary, as separate processes. Each find was also run on dae2a5ad, which is from before the fixes.

## Finds

| Bug | Grade | What happens | In dae2a5ad |
|---|---|---|---|
| B5401 | 3 | An old gap or damaged segment, where a message bounced, refuses a world's restore to its end | No |
| B5402 | 3 | `--with` asks again for a loss that was accepted and played on, if the peer has been restored once more | No |
| B5403 | 2 | `--with` misses an undone trade if either world had been restored before, and a coin is made | Yes |
| B5404 | 2 | `--with` and a peer's earlier `--life` loses one coin and makes another | Only if no message had bounced |
| B5405 | 3 | A world that was published after its voters lost the archive is called unopened, 35 s later | Yes |
| B5406 | 2 | At revision 6, a world that `--all --at` undid comes back with the next `--all`, and a coin is made | Yes |

## What held

- Three worlds traded fast, were deleted at different moments, and came back in random groups, some to a time. In 10 runs of 8 rounds, with about 66,000 coins, none was lost or doubled, and no restore to the end was refused. Three runs had plain sends, refusing reducers and long backlogs, and three had frequent snapshots. Two earlier runs stopped early, since the script had not held an outbox before a deletion.
- A shop was deleted amid payments while a third world's archive lagged, and the cluster was lost. The coins agreed after all 14 restores, 10 of which brought the shop back.
- A world with a deleted peer was restored beside a world with no module, a template, a fork, a closed world, half-restored worlds and 120 sleeping matches, and with a node paused or killed. None of 8 was refused.
- 34 drills passed beside worlds that had no module, through kills, restarts, deletions and the loss of the cluster.
- A tenant's restore gave the right answer in 10 scenes, with its peer restored, gone back, bounced off or restored with it.
- Of 10 runs of random commands against a model, 7 passed, two led to B5403 and B5406, and one was stopped at its limit of 240 s. One run beside the last release passed, and so did one of restores amid trade and kills.

## Not tried

Rewinds, an S3 store, wrong clocks, and B4902's own scene. B4905's and B4915's were met only through the random runs, and B4905's script, which ends in the refusal that asks for `--assume-idle`.

## Leads

- At revision 6, a joint restore to the end of two worlds that were deleted amid trade was refused for a third. dae2a5ad refuses it too. Probably a sender is taken back for messages that ended as unknown.
- `parted_beyond` and `bears_out` pass on errors from old parts of a recording, as in B5401.
- A receipt that is sent again may carry a position beyond a harmless point, which `check_forebears` would take for a dependence. Six tries with no fault did not show it.
- At revision 6, a deletion's mark that reaches the store late would bring its world back. An outage could not show it, since the deletion is then refused, or if forced leaves no mark.
