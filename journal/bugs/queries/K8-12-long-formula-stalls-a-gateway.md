# K8-12. An administrator's long formula stalled a gateway, and a wide sort was undercharged

**Found by** [timing hostile texts](../../decisions/queries-at-a-rate.md), and left open then.

**How it showed.** A sum of 8,000 terms with one decimal took 8 s to plan, on the thread that serves other worlds' players too. A sort by hundreds of columns was charged one for each row.

**Cause.** Exact decimals take time in the square of a formula's length, and only players' terms were counted. A comparison steps to each key from the start of its row.

**Fix.** The squares of the lengths of an administrator's formulas may come to twice 2,048². A sum of that many terms was answered in 63 to 86 ms by `reprise sql`, in three runs of a debug build. The same bound as a player's would have refused honest texts, such as a formula that is tested against a list of 1,000 values.
A sorted row is charged one more for each 128 columns that lie before its keys, the first apart. That holds for one-off queries, live lists and subqueries.

**Cost.** A formula of over 2,048 columns, constants and operators may be refused. Three keys in a table of 40 columns cost what they did.

**Tests.** The last two in `query/tests/stories/extremes.rs`.
