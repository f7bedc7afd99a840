# Behind one public name

Behind a load balancer a client took 6 to 14 s to reconnect, since it tried the nodes' own URLs first. One that was kept on a node without its world never connected.
An HTTP redirect lost its token.

| Option | |
|---|---|
| Carry requests over the peer links | Not built. Large bodies would share the replicator's thread with the log |
| Pass the request to a voter's public port | Chosen. It is streamed, on kept connections, and the voter checks the token as ever |
| Tunnel every WebSocket | Only those that came by another name or through a proxy. A direct client is told the nodes, which saves a hop for good |
| A flag that hides the nodes' URLs | Not built, since the default would stay wrong |
| Clients stay with their only given URL, if it has served them and is no node's own | Chosen. They try other nodes after four failures in a row, so a mere alias of a dead node costs three more tries |

A status is passed on only if it came indirectly, because commands ask one node for its own copy's. `X-Forwarded-For` is believed only from `--trusted-proxies`,
and not from the trusted networks: behind a TCP balancer any client could otherwise write that header, and have another's address throttled.
