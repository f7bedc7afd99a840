# KN-55. Calls are refused if their connection breaks as a result type grows

**Open.** A call in doubt may have run under either form of its reducer, and a reply does not say which. So a client withdraws such a call, and it is refused if it had not run.
The verdict is true, and the game may call again. No fix was tried: it needs the reply to name its type. See [growing types](../../decisions/growing-types.md).
