# B8401. A Rust game that named its first view in `Config::view` found its tables empty

**Found by** the outside test of clients at 2f4e801e.

**How it showed.** The typed tables had none of three rows until the next update, while the untyped cache had all.

**Cause.** `World::connect` added the listener that fills the tables after that view had loaded.

**Fix.** It is added before the view is asked for.

**Tests.** `a_view_that_is_named_in_the_config_is_in_the_tables_once_connected`.

**Cost.** None.
