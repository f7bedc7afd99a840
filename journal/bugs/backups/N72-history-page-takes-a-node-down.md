# N72. A page of history took its node down

**How it showed.** A new binary aborted on an input that the old one had run and archived, and the world was quarantined. Asking for that world's history, as the console does, then aborted the node with all its other worlds, every time.

**Cause.** The page was replayed in the node's own process, where no quarantine applied.

**Fix.** A child process makes it, as one compiles modules. If that dies, the request gets `unavailable`. Pages from before the input still come.

**Test.** `poisoned_past::a_page_of_history_that_meets_an_abort_leaves_its_node_running`.

**Cost.** A process for each page, and a new connection if the archive is a store. A page of twenty calls took 660 to 790 ms of processor time, against 730 ms in the node, in debug builds on a loaded machine.

**Second reading.** A child that hung outlived its client, so that no one else got a page, and outlived its node too. It is now killed with either, and its compiler with it. It gets no `REPRISE_TOKEN`,
leaves no core, and is the kernel's first choice if memory runs out. It has no bound on memory but what it may read of the archive.
A client that waited for ever also kept everyone else from a page, so after 30 s its child gives way to the next request. A slow page that no one is waiting behind is left alone. The test is
`poisoned_past::a_page_of_history_that_never_comes_is_given_up_with_its_client_or_its_node`.
