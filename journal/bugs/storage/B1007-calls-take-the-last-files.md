# B1007. HTTP calls to a silent service took the log's files, and every node exited

**Found by** the outside stress test, and as B1409 by the outside review of the design.

**How it showed.** Nodes could open 1,024 or 4,096 files, and dozens of worlds called a service that never answered. When the log needed its next file, the node exited with `Too many open files`.

**Cause.** Only clients were counted against the limit. The 1,024 attempts were not, nor the connections that they left idle, the 256 removed files that wait to be freed, relayed webhooks, or idle connections to other nodes.

**Fix.** `server/src/files.rs` shares the limit out once. An eighth is kept for the disk and the peers, and removed files have an eighth of that. Calls have up to another eighth, at three files for each attempt. Clients have the rest, and connections that are opened for them count as theirs. The HTTP library bounds idle connections only for each host, and a pattern allows any number of hosts. So each of its clients now keeps one connection, and the node counts clients.

**Not chosen.** Letting calls borrow from the clients' count: a node that is full of players would then make no payment.

**Test.** `open_files::calls_to_silent_services_leave_files_for_the_log_and_for_other_calls`. No test counts the idle connections or the removed files.

**Cost.** Up to 3,072 fewer clients. Under a limit of 24,576 files a node makes fewer calls at once: 42 at a limit of 1,024. The log still ends its node if it is refused a file, as when the whole machine has none left.
