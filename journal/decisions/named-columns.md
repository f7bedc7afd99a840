# Every column that a query names passes the bindings' check

## The problem

Whole rows were checked against the bindings by name and type. Named columns, totals and samples had only guesses: a migration function that seemed to apply, or a number that had become a `bigint`.
Six bugs went through that gap: [B8402](../bugs/clients/B8402-reordered-columns.md), [B8403](../bugs/clients/B8403-sample-loses-a-renamed-column.md), [B8701](../bugs/clients/B8701-conversion-is-forgotten.md), [B8702](../bugs/clients/B8702-conversion-after-a-drop.md), [B8703](../bugs/clients/B8703-name-passes-to-another-type.md) and [B8704](../bugs/clients/B8704-first-payload-in-a-named-column.md).

## Options

| Option | Verdict |
|---|---|
| The node says where each column of a result comes from | Exact, but it changes the protocol, and says nothing of the columns in a condition |
| Only the world tells of more retired forms | It reaches clients that have shipped, but not reordered columns or an enum's first payload, where nothing is retired |
| Only the clients compare named columns | It misses B8702, where the old type can be read, and all clients that have shipped |
| **Both of the last two** | Built |

## The clients

A column that a query names, in a table that it names, gets the check of a whole row's column. One that has gone is passed over, since the node refuses a query that really names it, and the word may be another table's.
A query that has the form of a typed one with `every` uses all of its table's columns, so there a missing one does close the client.

## The world

A publish is judged by the schema that it would tell clients, so telling more would have changed what a logged publish does. It would also have brought the caps on that schema nearer, and a function that found no room could have turned an accepted publish into a refused one.
So the functions that publishes are judged by are made as before, and clients get a second set on top, with room of its own. That needed no revision, and so helps from the first upgraded node.

The second set keeps the exception for a column that was narrowed and has grown another way since. A function for it would close the clients from after the narrowing, which are right to play on. Clients from before it compare the types themselves, unless they are of 2f4e801e or earlier.

## A wrong guess

Reading Rust's structs by name seemed enough. The table of publishes then showed that a widened column gave `rows` an error that was neither of the two results allowed, so it is narrowed there as in a whole row.

## Tests

`conformance/readings.rs` has nine histories of publishes, four ways of reading and four clients. Only the right value passes, or an error that names the column. For a reordering and an addition, only the right value does.
