# Carrying views across a publish by what they name

## The problem

A publish keeps a view by renumbering its plan. But a plan has lost whatever could not matter under the old schema: the second table of a join whose condition is plainly false, a test that no value can pass, and the variants that an enum has yet to gain.
So a kept view stayed empty for good ([B8501](../bugs/queries/B8501-join-outlasts-a-publish.md), [B9203](../bugs/queries/B9203-rule-forgets-a-new-variant.md)), or showed another player's rows ([B9404](../bugs/queries/B9404-shared-sample-shows-hidden-rows.md)).
Where the plan was known to be too little, the view was dropped with its events ([B8504](../bugs/queries/B8504-rate-costs-a-view-its-events.md), [B8708](../bugs/queries/B8708-new-variant-costs-events.md)).

## The design

The binder records each table and column that it binds, for the text and for the rules, before anything is folded. A query then has one of three *origins*.

| Its plan | It keeps | At a publish |
|---|---|---|
| Has all that was named, as nearly every plan does | Nothing more | It is renumbered, as before |
| Has lost a table or a column | The names | It ends unless all of those are kept, and is otherwise renumbered |
| Has `EVERY`, or a rule that would show a new variant | The names and its text, with its viewer if that matters | The same, but it is planned again from the text if it has `EVERY` or a named enum has grown. The new plan must name the same columns, and give the same |

The origin is part of a query's equality, since those who share a feed share its fate. A `Passage` remembers what it has planned again, so each text is planned once for all lanes and gateways.

## Options

None was timed. They were judged by what they would get wrong.

| Option | Why not |
|---|---|
| Put the names in every query's equality | The plain query that a derived one comes to has no text, so it would no longer share a feed with a player who asks for the same rows |
| Plan every query again from one watcher's text | It deletes the renumbering. But `stage = 'Review'` and no condition at all are one plan under the rule `stage <> 'Draft'`, and two once there is a third stage. So every feed would need its text in its equality |
| Keep the text whenever anything was folded | A rule such as `:caller <> 0x… OR owner = :caller` folds for nearly everyone. Its one shared feed would become one for each player |
| List a rule's variants, and leave the list open at its end | It would then be no list, and an index that starts with the enum could not be narrowed by its next column |
| Keep a sample if its new result has the same columns | A shared series runs as any one of its watchers, so a table that had gained a rule would leak |

## A wrong guess

The text's viewer was first taken to matter whenever a rule had a subquery or named `:caller`. Under `stage <> 'Draft' OR zone NOT IN (SELECT …)` each player then had a feed of their own, and [the 129th was refused](../bugs/queries/B9921-open-rule-unshares-feeds.md).
The binder now records what `:caller` came to. A player keeps their own identity only if it was bound as a value, or if a test of it came out otherwise than for a fixed stand-in.

## What it costs

Planning fills one more small list. Under a rule such as `stage <> 'Draft'`, two spellings of one query no longer share a feed, though all players with the same text still do.
A publish that touches a sample's tables plans it once more, on the view actor's thread. That is the planning that each of its runs does.

## The test

`query/tests/generated/publishes.rs` makes 1,600 random worlds, and publishes indexes, columns, tables, variants, rules, widenings and renames. After each batch, every kept feed must equal its text planned afresh,
both as it is followed and as it would return from a slow lane. An addition must end no feed. The old code failed its first seed by ending one. With that demand left out, it failed 221 of 400 seeds:

| Seeds | First fault |
|---|---|
| 131 | A feed was kept whose text no longer had the same result, or was refused |
| 82 | A kept feed had the wrong rows |
| 6 | A sample came due by the wrong tables |
| 2 | A view lost a change on its way back from a slow lane |

It also showed a road that no one had reported: `level >= 300` stayed false after `level` was renamed and a wider column took its name.

## Left

A view is still loaded again, and loses events, if the columns of one of its *results* change: `SELECT id, kind` when `kind` gains a variant, or `SELECT * … EVERY` when its table gains a column.
The protocol describes a result only when it is subscribed, and a client that resumes refuses another description. So that needs a new message in every client.
