# The C# client's garbage

## The problem

A trial of an action game found that the client allocated 790 bytes for each change of 13: 3.2 MB a second with 225 bodies in view. Unity's collector stops the game's frame, so that means hitches. The aim was 32 bytes.

By reading, the bytes went on copies of each operation and of its values, three readers, the projected row, the row's object, five closures, an enumerator and the list of an event's handlers. Compression had since added 125 more.

## What was done

A patch overwrites its columns in place. Readers, writers, the decompressor's slots and the frame's buffer are kept. Callbacks wait in a queue of structs, and the list of an event's handlers is cached.
A column that has not changed is taken from the earlier row, so a row with a name does not unpack it at each move. A look-up by a unique index allocates nothing.

That leaves the row, and the manual promises that rows never change in place. The trial's row is an object of 48 bytes, so no client that keeps the promise reaches 32.

| Option | Why, or why not |
|---|---|
| Rows as structs | `Get` could no longer return null, so every program would break |
| Two objects for each row, used in turn | A row that the game has kept would flicker between old and new |
| Always change rows in place | A game that keeps earlier rows, as for interpolation, would silently go wrong |
| **Change them in place if `ReuseRows` is set** | Chosen. A row is one object for as long as it is in view. `before` is a copy from a pool |

A row's columns are now properties with private setters, where they were read-only fields.

## Figures

Bytes for each change, with the trial's row of nine columns, of which two change at 20 Hz. Each was run three times, and the worst is given. The runs differ by under 3%, or by a byte.

| In view | .NET 10, all threads: f116f0ee | Now | `ReuseRows` | Mono 6.8, the game's thread: f116f0ee | Now | `ReuseRows` |
|---|---|---|---|---|---|---|
| 20 | 821 | 73 | 25 | 1,131 | 54 | 6 |
| 225 | 786 | 58 | 10 | 1,092 | 49 | 1 |
| 5,000 | 860 | 64 | 17 | 1,165 | 49 | 1 |

So **the default misses 32** by the size of its row, and `ReuseRows` meets it. Mono's count for all threads could not be read. On .NET the socket's thread takes 9 to 18 of these bytes, since `ISocket` hands over an array for each frame.
The game's thread took 4.3 µs a change on Mono and now takes 1.7 to 1.9, with 5,000 in view. On .NET it took 1.1 to 1.4 and takes 0.5 to 0.6 (two runs on quiet cores). Of that gain, 0.1 to 0.8 µs is from copying a column with a loop in place of `Buffer.BlockCopy`.

**A wrong guess.** At first a frame's buffer was reused only if the frame had nothing but updates. With 5,000 in view that left 66 bytes, since a large update comes uncompressed and in pieces. Only a schema and a query's rows outlast their message, so those are copied and no frame is.

## What is left

A row that enters the view, an event, a call, a column that has been widened, and the rows of a `LiveResult` still allocate some hundreds of bytes each. A changed column that is a struct, a list or text is a new object even with `ReuseRows`.
Nothing was run under Unity's collector or IL2CPP.

## A second reading

Every `Slice` of a frame is copied or used before the next frame. On Mono, with and without `ReuseRows`, about 440 updates changed random columns of fixed and varying size, under two overlapping queries, with late and nested pumps. Each `before` was the row that had last been shown, the indexes agreed, and without the option no kept row changed.

The columns were `readonly` fields, which Unity's serializer skips and `ref` refuses, so properties take neither away. Unity was not run.
