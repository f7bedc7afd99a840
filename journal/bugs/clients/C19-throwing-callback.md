# C19. A callback that threw ended the Rust client in silence, and skipped C#'s other handlers

**How it showed.** After a panic, Rust's tables were stale for ever and no `Closed` came. In C#, later handlers of the same event
never ran.

**Cause.** Rust ran callbacks bare on the client's task. C# caught what a whole event threw, and not each handler.

**Fix.** Each callback is run by itself. Rust's panic hook reports the panic, and C#'s `Pump` throws at its end, as before.

**Test.** `conformance::races::a_callback_that_throws_stops_neither_the_client_nor_the_other_callbacks`.

**Found later.** A panic in the closure of Rust's `Client::read` ended the client in the same way. It is now passed to whoever awaits
the read: `conformance::untyped::a_panic_in_a_read_is_its_callers_and_leaves_the_client_running`.

**Cost.** C# makes a few small allocations for each event that has handlers.
