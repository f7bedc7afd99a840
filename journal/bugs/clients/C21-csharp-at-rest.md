# C21. A C# game that did not pump was seen to leave

**How it showed.** With a view that changed 100 times a second, the module saw the player leave 30 to 50 s after the game's last `Pump`.

**Cause.** With 1,024 frames waiting, the socket's thread stops reading, and so answered no ping.

**Fix.** The socket's thread sends `Ping` when it has had nothing to send for four seconds. A node keeps a client that pings although it is behind ([C7](C7-view-of-twenty-seconds.md)). It answers such a client with the pong alone, and goes on merging its
changes, so the socket does not fill.

**Test.** `a_game_that_does_not_pump_stays_connected` in `conformance/slow_links.rs`.

**Cost.** A game that has hung stays present for as long as its process runs, or until 4 MiB of merged changes and events wait for it. One that supplies its own `ISocket` must answer the node's pings by itself.
