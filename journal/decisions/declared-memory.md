# Static data and declared memory

## The problem

Memory is put back after each call, so a `LazyLock` ran in every call: 7.8 ms for one regular expression in a studio's trial. Memory stopped at 32 MiB.

## Static data

`reprise_prepare` already makes the image that calls start from, and a TypeScript module's top level runs there. Rust needed only a way in. A hook function would
have left authors to force each static, and a forgotten one is silently slow. So the attribute goes on the static. The image is computed by each node as it loads the
module, and is not logged: it is deterministic, and may be far larger than the module. The test module sieves 33 million numbers, and reads the result within the default budget.

## Memory

| Option | |
|---|---|
| Raise the limit for all | Changes the outcome of old logs, and what every tenant may take |
| Let a declared module grow further | A call that grows memory costs a new instance, and a copy of all that was prepared: by our prices, 80 ms for 100 MiB |
| Give all the declared memory before the first call | Chosen. No call grows it, and pages that are never touched take nothing |

The declaration is a custom section, since the size of the card map is compiled in, before any of the module runs. The TypeScript engine needed no change.

Each call searches the whole card map, 128 bytes for each page. We price that at 2 ns a page, or 8 µs at 256 MiB, from the speed of a search in the second-level cache; we have not measured it.
A second level of marks would remove it, at one more store for each store. That was not built.
