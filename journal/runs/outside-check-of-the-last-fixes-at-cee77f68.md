# Outside check of the last fixes, at cee77f68

This was a check of the fixes of B4005, B4008, B4010, B4014, B4402, B4404, B4501, B4801, B4802, B4805 and B5001, on real nodes. It looked above all for honest use that worked at dae2a5ad. B4009 was only read.

## Finds

| Bug | Grade | What happens | At dae2a5ad |
|---|---|---|---|
| B5101 | 2 | After a publish widens a parameter's type, asyncpg's `executemany` of a generator succeeds and writes nothing. The node tells the driver to prepare again (B4805), and the driver retries with the iterator that it has used up. | No |
| B5102 | 3 | A lost cluster's world that never had a module fails every later `restore --all --at`, once the worlds restored from that cluster have been deleted (B5001). | No |
| B5103 | 3 | An administrator's prepared query is still throttled at an overdue match (B4404). | Yes |
| B5104 | 3 | On a live cluster, a world that has never had a module fails a drill to a time since the last heartbeat (B5001). | No |
| B5105 | 3 | `SET power = gold * gold * $1` is refused for a whole argument if the result passes 2^127 (B4402). | No |

None was run on 495c5681. B4805's fix has since been undone.

## What held

- **Values for floats.** 6,200 assignments through asyncpg and pg8000 were compared with dae2a5ad. They differed only by being exact, by being accepted, by the documented refusal of a fraction in a subquery, and by B5105.
- **Prepared statements.** 24,354 rows were confirmed through 8 kills and pauses of the primary. None was lost or misread, and no confirmed batch took more than 2.1 s. After a widening, `execute`, `fetchval` and `executemany` of a list prepared again.
- **CSV.** 4,000 rows of awkward text came back unchanged, with stamps and without. So did files with other separators, reversed columns and a header in capitals. Fourteen texts passed through LibreOffice in two locales, and `3 mars` was refused in French.
- **Restores.** 24 drills and restores passed while matches were made and expired, nodes were killed and the cluster was lost. A world with no module held up nothing after sleep, restarts, wiped nodes, a forced deletion, an upgrade from 495c5681 or an interrupted restore, when the time was about five seconds old or more.
- **The Rust client.** Ten calls and six kinds of read were right or refused, before and after a widening and after a restart.
- **Keys.** 21 requests under three issues of one token, another token and the owner's got the right outcomes.
- **Conversions.** In four chains of releases with renames, the client of the last published release read the right rows. The one that B4010 names was closed.
- **Limits.** Four typed queries in TypeScript gave the right rows or the refusal.

## Costs that were seen

- Typing `555-123-4567` or `10 20 30` into an exported row's text is refused as a date, though neither can be one.
- A statement from asyncpg's `prepare`, or a cursor, fails on each use after a publish changes a parameter's type, even if no value would be rounded.
- An export by dae2a5ad of the text `'5 ft` is imported without its apostrophe, since the list of marked words has grown. One by 495c5681 comes back whole.

## Not tried

C# and Rust typed queries, Excel, drivers for Java, Go and .NET, and an archive in S3.

## Leads

- On a live cluster, about one drill in eight to the present failed for an idle world with a module, on both builds. The live world should have vouched for it. The cause was not sought.
- The check of a statement's parameters is one more request, which may count against a player's rate. That was not measured.
