# Keeping the timers that fail

## The problem

A timer's row is deleted before its reducer runs, and stays deleted if that fails, or it would fire for ever. In a studio's trial, `craft` took a player's
materials and set a timer, whose reducer overflowed. Materials, product and row were gone, and the log line did not say whose they were.

## Where the row goes

| Option | Against |
|---|---|
| Leave it in its table, and try again later | Games use an error as "nothing to do", so their tables would grow for ever. The first row of a table also holds up the rest |
| A table that is added to the module's schema | The schema is the module's: ids, the state hash, bindings and upgrades would all need an exception |
| A third store beside the tables and the receipts | Hashing and incremental snapshots for nothing, but every snapshot's manifest and loader assumes two |
| **A bounded collection in the header, hashed with the receipts** | It is written whole in each snapshot, and SQL cannot read it. A listing by table and id does instead |

A timer's id is the position at which it failed. That is unique, even across a restore, and `reprise history` finds the transaction by it. A timer that fails again gets a new
id, so an order that is repeated cannot run it twice. A repeating timer is not kept, since its row is still in its table.

## When it is full

Something has to give: 16 MiB is about 73,000 small timers. Stopping the world's timers would lose nothing, but would halt an honest game that never looks at the list.
So the table that takes the most room loses its oldest, and a chatty table cannot push out a rare and precious failure. Each loss is counted in the
replicated state, named in the module's log, reported by the node and shown by the listing, and has a critical alert. The module's log line is a warning and not an error, because a staged publish
stops at any error, and a game that fails timers by habit could then never be rolled out.

The share was at first by form and not by table, so a table with two forms got two shares, and could push out a smaller table's timers. Now its forms count together.

My first version pushed timers out until the rest were within the bound. An upgrade that widens rows can leave them at twice that, so the next failure would have discarded
tens of thousands at once. Now a failure pushes out only as much as it brings.

## Upgrades

The cure is nearly always a new module, so kept rows must follow their table. Converting them when they are put back cannot work, since the functions of the modules in between
are gone by then. They are converted at the switch. A row that cannot be converted keeps its old columns and says why, and the upgrade goes on: the row that broke
the reducer is the likeliest to break the function, and must not block the cure. A job whose cursor is among keys that have changed is set aside in the same way.

## What it costs

A call that succeeds does nothing new. The rest is from the development build, on a machine whose load average was about twice its cores, in one run:

| With 72,979 timers kept | |
|---|---|
| Setting a timer and having it fail | 8.5 µs, against 7.4 µs with under 1,000 kept |
| Freezing the world | 72 µs |
| The first failure after a freeze, which copies the pointers | 6.4 ms |
| Encoding the header, off the world's thread | 18 ms, for 3.0 MB |
| A page of 256 | 52 µs |
| An upgrade that leaves the table alone | 4.8 ms |
| An upgrade that adds a column to it | 97 ms |

The last is one stall at the switch, and over the 50 ms that an upgrade otherwise keeps to. It takes a full collection, whose alarm has been ringing. Converting in slices
would need the collection to follow the frontier, as tables do. A persistent map would remove the 6.4 ms.

A review took the old group out whole, encoded each timer once, and built the new tree in one go. Five such upgrades in a row, timed whole on a machine with a load of two to three
times its cores, went from a median of 133 ms (118 to 190) to 61 ms (53 to 107). Reusing the encoding buffer gained nothing that showed above the noise. No release build was timed.

The header's checksum is taken on the world's thread at each freeze. The failed timers are left out of it, and have their own, as sessions do. Otherwise every freeze would pay the 18 ms.
