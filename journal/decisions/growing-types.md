# Types that grow under running clients

## The problem

In a studio's trial, appending a variant that no row used closed all 40 clients for good, and `publish` did not ask. Bindings compared the text of each type with the world's, so any difference was fatal.
Adding an option to a shared struct needed a migration function for each table. Generated names followed from a type's first use, so an unrelated table renamed `Lot` and broke a C# build.

## Options

Only the last was built. The others were weighed on paper, so they have no figures.

| Option | Against it |
|---|---|
| The node encodes rows for each client's version | A changed row is encoded once for all its watchers today. This would multiply that by the versions in play, on the path of every action |
| Tag and length on every field, as in Protocol Buffers | It changes the packed form, which keys, hashes and old logs rely on |
| **The client translates** | Three clients need the same rules |

The client already has the world's whole schema, so it can skip what it does not know. The protocol does not change. A column whose type is as the bindings know it is copied as before.

## Choices within that

- An unknown variant keeps its number. With one `Unknown` for all, two rows that are keyed by new variants would displace each other.
- A widened column still closes clients that read it. We thought of carrying on while values fit. That only moves the closing to a moment that no operator chose.
- An enum's first payload counts as a change, since TypeScript then shows every variant as an object. We found that while reading its decoder, and made it the rule for all, so that the plan has one answer.
- Rust bindings and their library are versioned apart. Old bindings have no catch-all variant, and would have dropped such rows in silence. So new ones mark their enums with `| ..`, and unmarked ones still close.
- A live query that names columns has types of its own in the client. Carried across the upgrade, it would be sent a number beyond them. It is now loaded again.

## A wrong guess

The publish first asked whenever any step broke clients. Four tests of harmless upgrades then stopped, because their module also dropped an owner's reducer. It now asks only about what players can use.
The count is of all connected clients, since a node does not know what each was built for.

## Names and errors

Names in `Type` would have made a rename a change of schema, and changed the welcome that old clients parse. They are a list at the end of the module's description instead, which only `generate` reads.
A map from shapes to names was the first idea, but `Point` and `Velocity` have one shape.

A typed error travels as its variant's name in the failure's message. Old clients, HTTP callers and receipts need nothing new, and reordering variants is safe. The price is that it holds no value.

## A second reading

Widening a public column from `u32` to `i64` was published without a question while a client watched it: that step set `breaks_clients`, and the question had moved to `breaks_players`.
A new variant was also called harmless, though it closes the last release's clients, and scripts may gate on `breaks_clients`. That is true again, and the plan says which clients carry on.

## Three choices reversed

- **A widened number no longer closes clients.** A studio widens `gold` well before anyone has four billion, and cannot update every phone that day. So closing at the first value that does not fit closes few clients, or none, where closing at the switch closed all.
  Clamping the value was the other option, and would have shown a player a wrong number in silence.
- **The world translates a call that is on its way.** Having the client send it again would have let a later call of the same session overtake it. The gateway cannot do it alone, since the call may be in the log's queue behind the upgrade already.
- **A typed error holds a value,** packed at the end of its message. Receipts and the protocol are unchanged.

A node does know one thing about each client: the protocol's minor version, which says whether its library translates. A publish that only grows types now counts those that do not, and asks if there are any.
On the way we found that the TypeScript client sent a queued call's old bytes to the grown reducer.
