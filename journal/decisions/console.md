# The console

It had to show a whole cluster live without costing the players anything, and to show history, which only a replay can.

**It has almost no server side.** Rates, latencies, lag and costs were already in `/metrics`, which asks nothing of any
actor, so the page scrapes that and takes differences. Tables use the TypeScript client that games use. The page asks
each node itself, which needs one header that lets other origins `GET`. A node that gathered the others' figures would
have needed new peer messages, and the console would have died with it. The test kills the node that served the page.

**It is plain modules, with no build.** The files in `console/` are the ones in the binary. Elements are made by one
function that never parses text, and a content policy backs that up, since the page shows players' words beside an
administrator's token.

**History is the exception, and a compromise.** A node replays it from the archive. To keep a large world from being
loaded twice on a machine that is serving it, the first thought was to go by the directory's weight for the world. But
that is reported only now and then. So the *bucket* is rationed: 128 MiB for a page, which bounds
memory and time together, whatever is in it. A larger world's history needs the command line.

What the screenshots showed, and the tests did not:

- Copies' hashes were side by side, and differed, because each is read at its own position. It looked like the one thing
  that an operator most fears. The hash is now faint, beside its position, and the verdict has its own column.
- Small worlds weighed "0 B", which is only the directory not having been told.
- One timer with some sixty writes filled the whole page of history. Eight are shown now.
