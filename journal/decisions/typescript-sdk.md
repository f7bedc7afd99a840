# The SDK for modules in TypeScript

It had to offer all that Rust's does, with inferred types and no step that generates code.

| Question | Options | Chosen, and why |
|---|---|---|
| How is a table reached? | `tx.db.account`, or the declared object itself | The object. `tx.db` needs one central schema for its type, which every file must then import, and costs two lookups a use. The price is that a helper can reach a table without being handed `tx`; outside a reducer that throws |
| How is a reducer named? | A string, or its export | Its export, so the name is written once. One that is declared and not exported is refused at its line, since a forgotten `onConnect` would otherwise let everyone in |
| What is a 64-bit column? | `number` or `bigint` | `bigint`, as in the client. A safe `number` is also accepted on the way in. Nothing wraps |
| Is `throw new Error` a refusal? | Yes, or a panic | A panic, with its line. A staged publish stops at panics, and a `TypeError` must stop it. `fail` and `ensure` are for rules |
| What of promises? | Refuse `async` reducers only, or any promise | Any promise ends the call at once. An `async` helper that throws and is not awaited would otherwise be swallowed, and the transaction would commit |
| Are options checked as the script loads? | Leave it to `tsc`, or check | Checked. A build does not run `tsc`, which alone takes longer than the second that a save may, and `onwer: true` would publish an open reducer |
| How do errors find their line? | Map the trace in the command, or in the engine | In the engine, from a table in the script's section, so that clients, logs and receipts all have the source's line |
| Where do tests run? | A mock of the tables in Node, or the real world | The real one, in `reprise test --serve`, over lines of JSON. A mock would have neither budgets nor the rules for timers. The price is `await` on each step, and about a second for each file of tests, to compile the engine |
| Where does esbuild come from? | Inside the binary, or npm | npm. It is 10 MB for each platform, and a project that uses packages has run `npm install` anyway |

The bank, Lanternfall and the fault test's witness were each written again with it. The first two give schemas equal to Rust's, which a test holds. The fault test replays the
witness's chain of hashes in Rust, and 30 s of it with the TypeScript witness broke no promise.

Lanternfall's `load_sleepers` takes 20 sleepers a call and not 200, and draws their bytes from a 32-bit generator, because 64-bit arithmetic on bigints does not fit the budget. The rows are as large, and as random.

## Columns that a migration reads

Rust's macro reads a migration's source, and a column that goes into the new row may then be dropped without `--destroy`. Two ways to do that for a script were weighed, and neither was built.
Reading its source needs a parser of TypeScript, which esbuild does not offer. Running it on made-up rows that differ in one column would prove a use, but a function that loops on
such a row would use up the budget for loading, which nothing can catch, and one that changes a variable would change what every call starts from. So TypeScript still asks for `--destroy`, which errs on the safe side.

## What a second reading tried

A new game with a rule, a timer and a migration was written from the guide, and given about 60 hostile reducers: recursion through calls, getters, proxies, `JSON`, `eval` and regular expressions; allocations up to 2 GB;
getters and proxies that write to the table or change the row while it is packed; detached buffers; and writes in nested loops. None gave a wrong value. With a budget of 10 ms, the longest took 16 ms on a machine at load 80.
Three real nodes ran them all and an upgrade, their hashes agreed, and `reprise verify` agreed with each folder.

An idle node on 32 cores has 67 threads with the larger stack. Those take 1.4 GB of addresses and 0.95 MB of memory in all, and 2.5 MB after the deepest of those calls. Transparent huge pages were set to `madvise`.

The one fault was in the test kit, for both languages. It publishes straight into a world, and visibility rules are checked in the gateway. So a module whose rule named no column, or lacked its index,
passed its tests and was then refused by a node. The kit now makes both checks. A `.wasm` file that a test starts from is spared the one for indexes, since it stands for a release that is already live.
