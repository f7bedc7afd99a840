# KN-13. A world that was restored alone lost or doubled what crossed after that point

**Found by** the project's own list of limits.

**How it showed.** One world paid another, and was restored to before that. The command exited with 0, and the gold was in both. It listed the payment only once the world was open, and only if the world's own archive had it.
After a rewind or an accepted loss, the list missed a peer that was first met in the lost part.

**Cause.** Only worlds that were restored together were compared.

**Fix.** A world takes its former self's place only if no other disagrees with it, or with `--accept-loss` (`cli/src/backup/outsiders.rs`). The evidence is:

| Where | What it shows |
|---|---|
| The rest of its own life, and later lives of its name | Every peer that it has dealt with since. If it was the last, and was deleted with its archive complete, nothing more is asked |
| Every live world | Messages that the archive lacks. A world that does not answer, or has too many peers to list, fails the restore too |
| The archives of peers that were lost with it | That two worlds which are restored one by one would disagree. The one that knows more names the other |

`--with` gets the same check, and `--all` [one of the live worlds](B3207-restore-of-all-undoes-one-side.md). `rewind` and `recover` now ask every world too.

**Not chosen.** Exempting deleted matches would spare many restores the flag, but a match may have passed gold on to a third world. HTTP calls and webhooks are still only listed, since no restore can take a service back.
A drill does not fail for this, since it cannot know whether the result is to be a copy.

**Tests.** `lone_restores`, and `outside_losses::a_rewind_names_a_world_that_was_first_met_in_what_it_undoes`.

**Cost.** A script that restores one trading world needs the flag. The log after the point is replayed once more. Where an archive is not complete, every sleeping world is woken, and each lost peer is replayed. None of that was timed.
