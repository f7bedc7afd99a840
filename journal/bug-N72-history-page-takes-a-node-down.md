# N72. A page of history took its node down

**How it showed.** A new binary aborted on an input that the old one had run and archived, and the world was quarantined. Asking for that world's history, as the console does, then aborted the node with all its other worlds, every time.

**Cause.** The page was replayed in the node's own process, where no quarantine applied.

**Fix.** A child process makes it, as one compiles modules. If that dies, the request gets `unavailable`. Pages from before the input still come.

**Test.** `poisoned_past::a_page_of_history_that_meets_an_abort_leaves_its_node_running`.

**Cost.** A process for each page, and a new connection if the archive is a store. It was not measured.
