# A name never changes its meaning unless the publisher says so

## The problem

Clients match columns by name and type. Five open bugs were one bug: a name came to mean something else, and an old client read on.

| Bug | The name passed by |
|---|---|
| [B4804](../bugs/clients/B4804-name-passes-to-a-new-column.md) | A rename or a drop, and then a new column |
| [B4010](../bugs/clients/B4010-conversion-is-lost-on-the-way-back.md) | A function that narrowed a column, which then grew back |
| [B1907](../bugs/clients/B1907-converted-column.md) | A function that changed values, and neither name nor type |
| [B4808](../bugs/clients/B4808-float-query-after-a-widening.md) | `f32` growing to `f64`, after which 0.1 is another number |
| [B3610](../bugs/clients/B3610-growth-after-a-narrowing.md) | Nothing, but the plan did not know whom an earlier conversion would close |

In the first three, the oldest bindings and the newest are the same bytes, so no rule in a client can help.

## Options

| Option | Verdict |
|---|---|
| Bindings name their release | Exact, but it changes the protocol and three clients, and does nothing for a client that has shipped |
| The author reserves names in the source, as in Protocol Buffers | The author who would remember is not the one who has the bug |
| Refuse every name that was ever used | It refuses a rename that is taken back, and every function that retypes a column |
| **The world records each form of a column, closes the old clients if it can, and refuses the publish if it cannot** | Built |

## The record

A *form* is a column for as long as it had one name and its type only grew. It has the first and last of those types, and its *heir*: the live column that has its values unconverted, if any.
Two types and not every one are kept, since an enum of 200 variants that grows in each release would fill the record within a hundred releases.

When a form's name is live and is not its heir, there are three cases:

- No client of the form can read the live type. They close as they always did.
- The live type lies between the form's first and last. Some old bindings may equal the new, so the publish needs `--reuse`, and the form is then forgotten.
- Otherwise the schema that clients are told gets a migration function that takes the table as it then was. Clients have closed for such a function since revision 6, so none had to change.

The check asks the clients' own rule whether they close, so a told schema that is too large turns into a refusal and not into a misreading. The plan reads the same told schema.
The functions that had left the module were the earlier record of conversions. The first upgrade at revision 8 adopts them, so from then on there is one record.

A function is held to the values of each column that keeps its table, name and type, on every row that it converts, including those written during the upgrade.
Any other column that passes through a function counts as converted. So a rollback through a function needs `--reuse`, even if both functions only changed the type. Comparing values across types would spare it, but then the plan could not say what the record will be.

## Where it must not be in the way

- **`reprise dev`** allows every reuse, since each save writes the bindings again. Its plan still shows each reuse. Its history of saves is not production's, so a refusal there would mostly be false.
- **A pattern** gets every plan before any world is touched, and a `--reuse` that some world does not need is passed over, since worlds have different histories. Only a function's changed value is found later, in the first world that has such a row.
- **A match or a restored world** gets the record as a step of its filling.
- **A replay with another module** allows every reuse.

## Wrong guesses

- I first kept only a retired column's last type. A `u16` that grew to `u64`, was dropped, and came back as `u16` passed, since a client of `u64` cannot read it.
- Adopting the live module's functions as history looked free. But a module may carry a function for rolling back from a version that this world never had, and the upgrade to that version was then refused. Only functions that have left are adopted.
- A full record first dropped its oldest forms, which silently stopped closing their clients. Those that close clients now go last.

## Tests and cost

`world/tests/scenarios/names.rs` has each bug, and all 6,561 histories of four changes to one column against a plain count of its meanings. `cluster/conversions.rs` has the command, with a match.

A call does nothing new. A function's result is walked twice more, and a snapshot's header grows by up to 256 KiB (both reasoned).

## What it cannot see

Names that were dropped or renamed before revision 8; the past of another world, when an old client meets a new one; a function that changes no row that exists; and an upgrade reducer or an `UPDATE` that changes units.
A field inside a struct is part of its column's type, so an `f32` there may still grow without closing anyone. Only a report can compare it, and that uses no bindings.
