# Three clients on one script

## The problem

The session logic is written three times, and only the Rust core had scenarios on a fake clock. The other two were checked on real sockets, where no test can assert a time.
So they had drifted: each had its own waits while connecting, its own memory of failures, and its own way to time a pong. The rules were about to double.

## The options

| Option | Verdict |
|---|---|
| Scenarios in a text language, with a runner in each client | Not built. The core's scenarios branch on what the client does, so it would need to be a programming language |
| Recordings kept in the repository | Not built. Those of ten minutes have 100,000 lines, and each change of a wait would rewrite them all |
| The Rust core compiled to WebAssembly for the others | Not tried. Unity and small pages are why there are three |
| **Record each scenario as it runs, and replay it at once** | Built. A scenario is written once, in Rust, and needs nothing more to cover all three |

A recorder wraps the core. When a scenario ends, its inputs go down a pipe to Node and to Mono, and what each client opens, sends, closes and reports must match to the millisecond.
The random numbers that the core drew go with them. The numbers of requests are each client's own, and are translated. A scenario of random mischief adds 36,000 steps that nobody wrote.

All 76 take about 25 s on a busy machine. Those that use bindings or a source of tokens are not replayed, and nor are the rows in the cache compared. The stories on real sockets still cover those, and none was removed.

## What it found at its first run

Of 73 scenarios, 65 matched.

- Rust said no goodbye when it ended for a reason of its own, so its player stayed present for five seconds. It now does as the others did.
- C# took the bytes that a spare socket had already read for a frame that was arriving. Only the random scenario showed this, as one millisecond.
- Fractions of a millisecond were rounded differently. Back-offs and shares of a pause are now whole milliseconds.
- The rest were the order of queries in a message, which does not matter, and two scenarios that did not poll.
