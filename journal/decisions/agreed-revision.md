# The cluster's revision is the one that a majority has borne out

**The problem.** One node's wrong copy of the directory went on to the next revision alone, and that node raised a world that it led ([N106](../bugs/fleet/N106-revision-by-a-wrong-directory.md)).
A rise cannot be undone. **The rule.** Nothing irreversible is done on the word of one copy.

Five places read the revision from the latest directory snapshot: raising a world, beginning one, accepting a module, the fleet controller, and shutting out a removed copy.

| | Why not, or why |
|---|---|
| Have each read the agreed snapshot | Gateways are not given that one, and the next reader would make the same mistake |
| **Have every snapshot carry only the agreed revision** | Chosen. A copy's own revision is now private to the type. The executor hands out the snapshot again when the agreed one rises, which wakes idle worlds as before |

A rise now waits for one round of the directory's hash checks. After a restart the revision reads as the first until a round has been replayed, so a new world waits to begin until
the agreed snapshot lists it. Otherwise it could begin at revision 1.

The seed that showed the bug would not survive any change to simulated code, so the test is a scenario, `wrong_directory_raises_no_revision`. It makes one node the primary of both
the directory and the world, has it wrongly retire the node with the old binary, and hangs the other voters' executors so that the mistake is not caught first.
The planted bug `revise-by-an-unagreed-directory` puts the old behaviour back, and then all of 10 seeds fail. Without it none of 40 does.

## A cut link held the revision back

Only the primary's own pings counted as pledges. So while one of its links stayed cut the revision never rose, though every node was up and new, and a publish that needed it was refused for as long.
Moving the primary would mend the directory but not each world. Instead a voter of the directory, which keeps a link to every node, says in its pings what all of them can run,
if it hears them all. A primary uses that only for a node that it cannot hear itself. The word names the last node that it covers, so it never speaks for one that joined later.
A node that no voter hears still holds the revision back, and so do cuts that leave every voter deaf to some node.

The scenario is `revision_rises_across_a_cut_link`, and the planted bug is `relay-no-pledge`. Without the relay all of 6 seeds fail, and with it none of 12.
