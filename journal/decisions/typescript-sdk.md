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
