# Reconnecting in Firefox

Firefox delays a WebSocket to a host for longer after each failure. After outages of 6, 20 and 60 s, Firefox 157 was back 0.9, 2.4 and 18.6 s late.
Asking `/v1/alive` first made that 0.04, 0.4 and 3.5 s. What is left comes of still trying a socket every 5 s, for pages whose policy allows only sockets.
