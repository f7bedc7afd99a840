# Values in typed queries and calls

## The problem

The TypeScript client wrote `String(value)` into SQL. A `u64` given as a number found its neighbour's row, and a list from a request's body injected a condition. A misspelt optional argument committed as `None`.
The rule: whatever a typed query, look-up or call accepts becomes the one that was meant, or is refused by name.

Going through every place where a value or a name enters found more of the kind. Of the 23 uses in `tests/conformance/typescript/misuse.ts` that must be refused, the old client accepted 16.

- A column's name, an order's column and a limit could inject SQL too. `"DESC"` sorted upwards.
- A join whose two columns were given in the other order joined the wrong ones, though the types allowed it.
- The cache's `filter` and `get` had the same rounding, and missed an `f32` and a tuple.
- In all three clients, a chain of more than 32 `or`s passed the limit on nesting, far below the 256 comparisons that are allowed.
- `result(sql)` of a query of whole rows was silently empty in TypeScript and C#, which is the console's fault in reverse.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| A number beyond 2⁵³ for an integer column | Refuse it, as a call does | Its exact digits: the literal may have been rounded before the client saw it, and would find a neighbour |
| An empty list | `(c IS NULL AND c IS NOT NULL)`. `EXPLAIN` says that it reads nothing, and its negation keeps the nulls | `IN ()` in the grammar: older nodes would refuse it, and a rule that used it would need a revision |
| `eq(null)` | `IS NULL`, in all three | A refusal: the types of Rust and C# accept it, and the meaning is plain |
| An unknown field of a call | Always refuse it, as HTTP does | Only when an optional one is missing: `currency` beside `amount` would still be dropped. The cost is that a whole row can no longer be passed for two of its fields |
| A look-up by a value beyond the column's range, or by null | No rows | A refusal: `get(x - 1)` at the edge of a map is honest |
| How the cache compares | A text made by the column's type. A `find` took 216 and 232 ns before, and 234 after | Packing each value, which allocates, and throws for a value out of range |

## Rows across a rename

An upgrade that only renames a column tells clients that their rows stay as they are, which is true of the bytes. TypeScript holds rows by name, and so kept the old name in every table and result that had no bindings for that column.
C# kept it in a result, even through a reload, since it unpacks a row again only when its bytes change. Both now make their rows afresh when the columns differ (`conformance/upgrades.rs`).
