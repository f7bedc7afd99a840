# B4007. After an upgrade that adds both hooks, `disconnect` runs with no `connect`

**Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** A client was connected while a publish added `connect` and `disconnect`. When it left, only the second ran. A game that counts sessions goes below zero. TIME-9 says that they alternate.

**Cause.** A session counts as present from its `Attach`, whether or not the module had a `connect` then, and the switch runs none.

**An attempt that was not kept at first** ([the patch](B4007-arrive-again.patch)). A switch that brings both hooks marks everyone as absent, and breaks their connections. Each client resumes, so `connect` runs as for any player who returns: with their account, in the scheduler's time, and free to refuse.
In one run of the finder's script, `connect` then ran once for the client that was there. The scenarios of sessions, accounts and upgrades passed. But the client printed "reconnecting: the game has changed", and UPG-1 promises that an upgrade disconnects no one. So it trades one broken promise for another, which every player sees. It also misses a game that had `disconnect` already, and the simulator's model lacks it.

**Other ways,** not built.

| Way | But |
|---|---|
| Skip `disconnect` for those whom `connect` never saw | TIME-9 says that it always runs. Rows that their calls made under the new module would stay for ever |
| Run `connect` for everyone in the switch | One input would run it for every session of the world. Sessions of a game that took no accounts have none to show it |
| Mark each session, and run `connect` in later ticks, or before its next call or its leaving | This looks right. It changes what a snapshot keeps of a session and the path of every call, and must still get the accounts from the gateways |

**Fix.** From revision 8 that attempt is the rule, for any upgrade that adds `connect`. Its plan counts as breaking players, so the publish takes `--break-clients`, for which UPG-1 already makes an exception.

A game that had `disconnect` already is owed it for each player, but its new one may count on `connect`. So those sessions become `Unannounced`: their calls wait, a resume runs `connect`, and for a client that is not back in five seconds the game sees `connect` and then `disconnect`.
Dropping such a session in silence would have left the rows that the old `disconnect` cleans up.

The same goes for a session that a restore or `end_sessions` has ended, and that is still to be seen out.

**A world made in those five seconds,** by a restore, a fork or a match, at first ran only `disconnect` for the sessions that were still unannounced, since its opening lists only who was present.
The step `Unannounced` now names them, and they come back as ended and unannounced. The opening could not say it, since its encoding is in old logs. What `connect` sends for a template's player is dropped in the match, as for `disconnect`.
The step is sent only if there are such sessions. Its test was seen to fail with the step left out. The simulator's model does not follow sessions through a restore, so it does not check this.

**Tests.** `world/tests/scenarios/new_hooks.rs`, seen to fail with the feature off, and the command in `cluster/conversions.rs`. A third of the simulator's random games get `connect` with their first upgrade, with the planted bug `new-connect-misses-players`.

**Cost.** Every client reconnects once, and the switch visits every session (reasoned).
