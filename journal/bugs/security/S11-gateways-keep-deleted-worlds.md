# S11. Gateways never forgot a deleted world

**How it showed.** A token for one world published a wide schema and deleted it, again and again. A node died within 40 s.

**Cause.** Nothing removed a gateway's `Venue`, which holds the world's catalog. And the cache of unused modules did not weigh their
schemas, so it kept 2 GB of them.

**Fix.** A venue goes once its world is deleted and no client or request is using it (`forgetting.rs`). One that late news makes
again goes at the next sweep.
The cache counts schemas.

**Test.** The scenarios `deleted_while_cut_off` and `deletion_cut_short` wait until no gateway remembers the world. For the cache,
`unused_modules_are_weighed_with_their_schemas`.

**Cost.** None.
