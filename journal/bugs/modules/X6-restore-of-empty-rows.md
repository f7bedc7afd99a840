# X6. One restore request of 20 MB took 4.5 GB

**How it showed.** A step with 20 million empty rows killed the node that it was sent to.

**Cause.** A row is one byte on the wire and 32 in memory, and the step is copied several times. The primary counted it as no bytes, since it summed a few chosen fields.

**Fix.** `wire::decode_within` counts the parts of any message as it decodes, and a step with over 2.1 million is `too_large`. An input counts as its encoded length,
in messages, in entries and in the scheduler. An issued token has 64 MiB on each gateway for the decoded size of the inputs that it waits on.

That share is taken only once a gateway knows the world. So 60 steps of 1 MB, which waited for new worlds to be created, still took 3.7 GB. A step is now
charged to its token's room for bodies as soon as it is decoded (`Body::grow`).

**Tests.** `cluster/tenants/entries.rs` (millions of rows or counters; many steps at once, to old worlds and to new), and `types/src/wire.rs`.

**Cost.** The primary measures each input twice before it encodes it.
