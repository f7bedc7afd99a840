# Webhooks age by the cluster's steady time

## The problem

A webhook's id must last four days. A world's log cannot tell a leap of its time from a lull. To count both forgets ids ([B4703](../bugs/messages/B4703-leap-forgets-webhooks.md)),
and to count neither fills a world whose webhooks come in bursts ([B5306](../bugs/messages/B5306-old-webhooks-fill-the-quota.md)). Revision 7 chose between those by how full the world was.

## Options

None but the last was built.

| Option | What happens |
|---|---|
| Each world logs marks of service for four days | No world with a webhook could sleep |
| A delivery carries its node's uptime | A lull counts only if the same process is seen before it and after |
| The directory's existing marks of service | They are 30 s apart, so an idle cluster would log 2,880 a day |
| **The directory sums what its primaries have seen pass, and a delivery carries the sum** | Chosen. One log moves, and idle worlds do nothing |

- The primary adds ten minutes, and not the design's hour, since each failover loses the part that it had measured. A call names the sum that it measured from, so a repeat adds nothing.
- It adds one step however long it has waited. Otherwise a directory that had no majority for three days would then age the ids of those days at once.
- A node whose directory is not serving sends no sum, and a world never goes back from the highest that it has seen.
- Ids keep the world's time and their stored form. The world keeps one mark for each hour of the sum, among its receipts. A restore leaves those behind, so ids begin their days again with no code of their own.
- That restart, which the rise to revision 8 also causes, could fill a busy world's 200,000 ids. So a world takes twice as many until the first has aged.

## The cost

An idle cluster's directory logs a call every ten minutes, and the ticks that drop its receipt. An id lasts 97 to 98 hours of the cluster's service. Each delivery rewrites a row of up to 100 marks.
A cluster that never runs for ten minutes ages no id. A node whose copy of the directory is days old and still thinks that it serves could stamp an id too early, and it would take a leap as well to forget that.
