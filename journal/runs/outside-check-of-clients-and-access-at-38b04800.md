# Outside check of clients, modules and access at 38b04800

## Method

The changes since 495c5681 were read. Each scene ran on three to five real nodes of the release binary, on loopback. The machine had 32 processors and a load of 100 to 490, so nothing here measures time.

## Finds

Each showed at least twice, and passed with its trigger left out. The causes were read, and not patched.

| Id | Grade | What happens | Cause | In 495c5681 |
|---|---|---|---|---|
| B3601 | 2 | In a match, a fork or a restored world, an old client reads a converted column once the function has left the module: 9,000 for 9 kilos | They begin with no record of former reducers | Yes |
| B3602 | 2 | So does a client that outlasted a plain widening before the conversion | The function must take exactly the types that the bindings know | Yes |
| B3603 | 2 | A plain widening closes old clients, with no `--break-clients`, if an earlier function only filled a new column. The plan says that they carry on | The known type is compared with the live one, and not with the function's result | No |
| B3604 | 2 | Where guests are allowed, a React page that loads with a player's `refreshToken` and no `token` plays as a guest | The first render's function is never checked | Yes |
| B3608 | 2 | If a page's function made guests, its calls go to the guest for up to five seconds after a sign-in | The pause that mends B2904 | Yes, for good |
| B3605 | 3 | A page's last call is refused if it unmounts while its token function is being asked | It closes with its calls held | No |
| B3606 | 3 | A repeating job that takes longer than its period keeps an upgrade of its table's key waiting, until that fails after five minutes | Nothing holds the next sweep back | Yes |
| B3607 | 3 | A backend's client closes with `forbidden` when `refreshToken` gives its token's replacement | The replacement is another identity | Yes |
| B3609 | 3 | A page whose function throws after a sign-out keeps the former player's private rows | The hook takes that for an issuer that is down | Yes |

## What held

- **Old and new clients.** In five runs, TypeScript and Rust clients of both releases committed 270,195 calls, as guests and with an issued token. Three runs also had C#, and the other two had TLS. Each had a rolling upgrade from 495c5681, seven publishes beside a kill or a pause, failovers and a rotation. Every call that committed ran once and in order, and none that was refused ran. No view was torn, and each open client's last view equalled a query. Where types only grew, no publish got a call refused. Three runs finished the rotation, which ended the issued token's clients and no guest.
- Two more runs are left out. In one the TypeScript player's own loop stalled. In the other, seven clients used up their first ten seconds before the upgrade began. The rest of their clients were right.
- **Forwarding.** A node with no copy passed on 22,641 calls, with and without keys, through 30 stops, kills and pauses. Nineteen without a key got 504. Every other answer agreed with the rows.
- **Tokens.** A replacement got the first token's outcomes on each node, and the revoked one got 401. A token for one reducer called no other. In 28 calls that named a present or former signature, a guest and a token that only reads ran nothing forbidden. All 36 calls that were sent while a world's voters were paused through a revocation got 503.
- **A confined reader** was shown neither the owner's token nor an issued one by 19 commands. Its own tokens were refused by voters, after a revocation that it was paused through, and after `rotate finish`.
- **Lanes (KN-39).** In 20 publishes beside a watcher with 400 costly queries, only that watcher was blamed. None of 1,988 honest updates was torn. In one run of four the copy lagged, and honest watchers reconnected.
- **A repeating job** paid each of 400 rows once in each of four sweeps, through a migration of its own row, a rename, two changes of key and four kills.
- **495c5681's programs.** Its tutorial ran in both languages, in projects that it had made, without the browser and `cargo test`. Every command and flag in its help is still there. Sixteen of its Rust modules built, and both releases took or refused the same ones.

## The original scripts

| Scripts | Result |
|---|---|
| B501 to B512, B801 to B807, B809 to B812, B901 to B917, B1401 to B1405, B1407, B1409 to B1412 | Gone. Eleven needed a second run: for want of esbuild or faketime, or after a time-out in setting the scene |
| B808 | Broke twice, on a 504 to its first call. Gone in a copy that waits for the world to serve |
| B1408 | Showed twice, with 503 or 504 just after the first publish, and not the proxy's 404. Gone in three runs of a copy that waits for every voter |
| B1406 | **Showed in two runs of five:** 3 of 11,124 calls, and 1 of 13,798, got 504 in rolling restarts. Its control passed. [Its entry](../bugs/fleet/B1406-restart-fails-passed-calls.md) allows that on a stalled machine, but the known issues do not list it |

## Not covered

Browsers, C# over TLS, KN-2's full network, N24's call that waits for its turn, a proxy that appends to `X-Forwarded-For`, the scenes of B3301, B3302 and B3305 to B3307, and B3601 to B3603 with the Rust client.

## Leads

- In B1408's runs, a node seems to have waited out a request at a voter that was not yet serving, and then tried no other.
- A typed error that a TypeScript module makes while it loads, before a second enum with that variant is declared, would lack its enum's name.
