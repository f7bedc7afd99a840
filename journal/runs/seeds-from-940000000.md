# Seeds from 940,000,000

The goal was 100,000 fresh seeds. **Only 26,000 were run, 940,000,000..940,026,000, and 15 failed.** With [the last sweep](seeds-from-930000000.md) that is 46,000.
They had 16 threads at the lowest priority for 105 minutes, on a machine whose load was mostly near 200. All ran on b27bd50b with debug assertions, and so before every fix below. Seeds 0 to 299 passed just before 62f576d6, with the fixes.

| Seeds, less 940,000,000 | At fault | Now |
|---|---|---|
| 8501, 16251 | The product: a node that had just started denied a world to a fence. The second is matched by its message | [B1117](../bugs/backups/B1117-fence-denies-a-live-world.md), fixed |
| 3614 | The product: a hung directory held messages. It is matched by its message and its lasting fault | [B1112](../bugs/messages/B1112-hung-directory-holds-messages.md) |
| 6674, 12113, 24783 | The product: the only witness of the founding lost its disk | **Open**, [B203](../bugs/replication/B203-empty-founders-found-again.md) |
| 15555 | The product: a directory of two seats had not listed its founders | **Open**, [B1120](../bugs/replication/B1120-two-seats-before-the-listing.md) |
| 4969 | The simulator's operator | [B1115](../bugs/checks/B1115-operator-wipes-the-wrong-founder.md), fixed |
| 2062 | The check on copies | [B1116](../bugs/checks/B1116-copy-owed-without-the-directory.md), fixed |
| 13899, 16364 | The check on what a refusal blames | [B1119](../bugs/checks/B1119-first-publish-is-called-an-upgrade.md), fixed |
| 19451, 25039 | The check on refusals, by reading. The second is matched by its message | **Not mended** |
| 23658 | Probably the simulator's model, by reading | **Not mended** |
| 20784 | **Probably the product, and not proven** | Perhaps [B1111](../bugs/messages/B1111-expired-match-leaves-no-receipts.md) |

Seed 930019672 of the last sweep was run again on b8bfb28a, and is [B1114](../bugs/fleet/B1114-drain-waits-for-a-stalled-disk.md).

## The last three rows

These came too late for a fix or a scenario.

**19451.** A client's view was throttled for three seconds as it was being restored. The game's next change named a table that an upgrade had renamed, and was rightly refused. The client then moved to another node, and gave that refusal as the reason in `Disconnected`. The client goes on after that event, but the check wants a passing error there.

**23658.** The world applied an import of two tables that the model refused. Its result was empty, which only a part of whole rows gives, and the last step had edits. So the steps were packed in two ways, probably by gateways on either side of a rise in revision. The model knows only edits. What the caller is told without the counts was not looked into.

**20784.** Three crates ended as `Unknown`, and were in no world. In that run a receiver was deleted without force, two matches expired, and one node was wiped many times. B1111 has the same symptom. Which receiver they were sent to was not traced, and the seed cannot be run on the code that has B1111's fix.
