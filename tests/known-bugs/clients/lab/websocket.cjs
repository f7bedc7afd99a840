// Before version 20.10, Node has no WebSocket of its own.
globalThis.WebSocket ??= require("ws");
