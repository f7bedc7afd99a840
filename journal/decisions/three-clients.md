# Three clients: how they reach a game, and how we know that they agree

## A working page from the binary alone

A studio has `reprise` and no package of ours, and a browser cannot run TypeScript. So something must turn
our sources into JavaScript before `generate` writes them out.

We first wanted the binary to strip the types itself, which would leave one source and no built files in
the repository. An empty program that depends on `oxc` (transformer, code generator and declarations) took
113 crates and 305 seconds of processor time to build. On two cores that is a sixth of what all of
`./x test` may take, for something that happens once for each change to the client. So the bundle is
committed and embedded (43 KB before compression, and 13 KB of declarations), and `./x test` fails if it is
stale. We did not try writing the client in JavaScript with typed comments; Lanternfall's page is written
that way, and is the noisier for it.

Bindings are a `.js` and a `.d.ts`, as a published package is, so one output serves a bare page and a
bundler. C# gets the client's sources beside its bindings. In both, the client cannot be of another
version than the bindings.

## Old clients match by name

A client that was built for the previous schema must go on working after additions. The node could project
rows back for it, but then each query would be encoded once for each version in use, and encoding once is
what makes fan-out affordable. Instead bindings carry each column's name and type, and the client finds
them in whatever schema it is sent. We decided this on paper.

A mismatch counts only where it is used. Refusing the whole connection would be simpler, but dropping a
reducer that an old game never calls would then lock that game out.

A call needs more care than a row. `place(tag: u32, zone: u32, worth: i64)` and `place(zone: u32, tag: u32,
weight: f64)` both take 16 bytes, so a node accepts either's arguments for the other. The client refuses
such a call, and if one is in doubt it sends `Withdraw` in place of the repeat.

## One suite, with a node that follows a script

Each client has a small player that turns lines of text into uses of its generated bindings, and the
stories are written once. Killing real nodes cannot be relied on to reach the paths that are hardest to get
right, such as a refusal after a lost attempt, or a reply ahead of a restored view. So about half of the
stories use a scripted node, which says those things on purpose.

The first run found no fault in either new client, which made us doubt the stories. We
planted 20 bugs, 12 in TypeScript and 8 in C#, one at a time, as a fourth player.

| | Bugs |
|---|---|
| Caught | 16 |
| Escaped: a query not repeated on a new link (both languages), no window on calls, held rows not reshaped | 4 |

Two new stories catch those four. One of them at once found a real bug in the Rust bindings, which noticed
an upgrade by comparing schemas, and so missed one that swaps two columns' names.

One of the four at first looked caught, by a story that makes no query. That story was itself wrong, and
failed once in 44 more runs: it let a drained node take copies again, and then waited for a copy that the fleet had rightly
moved there from elsewhere.

## What else went wrong

**The suite found a bug in the node.** After an upgrade that put a column in mid-row, `WHERE zone = 1`
missed a new row. A change for speed had cached the place of a filter's column, and a change made in the
same half-hour moved filters without knowing of that. The story had passed before the two met. See "Move a
live query's shortcuts with its columns in an upgrade".

**Mono's compiler reads `10_000` as 100000,** without a warning. We noticed only because a longer literal
in a test overflowed. Two of the client's time limits had been written that way. It also
crashes on `out var` inside an `async` method.

**Mono ignores the addresses in a certificate.** `wss://127.0.0.1` fails where `wss://localhost` works.

**A browser shows no part of a frame until it has all of it.** The Rust client counts any byte as life, and
leaves a node after 200 ms without one. In a browser, a view that takes longer than that to arrive would be
abandoned at every attempt. So the TypeScript client is slower to leave while it awaits rows: two seconds.
We found this by reading, and have not measured it on a slow link.
