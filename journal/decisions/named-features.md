# Naming what a revision does

## The problem

At efa92482, 41 of the 45 comparisons of a revision were with `Revision::CORRECTIONS`. A reader could not tell which rule one guarded, or which
others belonged to the same rule. Eight people were about to add rules to revision 6 at once.

| Option | Against |
|---|---|
| A constant for each behaviour, compared with `>=` | Nothing stops the next comparison with a number, and there is no one table |
| A `Features` that is worked out when the revision rises, and kept in the clock | A second copy of the revision, which snapshots and the audit must cover. The sandbox, the store and the replicator would each need it too |
| `&'static Features` from an array | A load and a bounds check on the path of a call, where there was one comparison |
| **`Features::at(revision)`, a `const fn` that is always inlined** | A macro, so that a behaviour is written once |

Only the field that is read survives inlining, so each site is the comparison that it was. I did not time it. The trace hash of
`reprise sim --seeds 0..40` was d0f12f87a02428e2 before and after.

The table is ordered by topic and not by revision, so that branches which add rows seldom touch the same lines.

## What went wrong

I changed a test from "revision 5" to "the newest", and it also used "the one before the newest" to mean "without a trace". It failed as soon as
revision 6 opened. It now asks `Features::SINCE`.

`for_functions` pins migration functions to revision 5, since a conversion starts again when that number changes. A later behaviour that a
migration function can observe must raise it.
