"""B4007: an upgrade adds `connect` and `disconnect`, and only the second runs for a client who was there. With --control it comes later."""
import signal, subprocess, time

from rig import CONTROL, REPRISE, Cluster, module, spawn, verdict

HOOKS = 'export const hello = onConnect(() => { notes.insert({ text: "hello" }); });\nexport const bye = onDisconnect(() => { notes.insert({ text: "bye" }); });\n'
new = module(("import { ", "import { onConnect, onDisconnect, "), ("export const version", HOOKS + "export const version"))
cluster = Cluster(archive=None)
cluster.publish("vale", wasm=new if CONTROL else module())
client = spawn([REPRISE, "subscribe", "SELECT * FROM item", "--world", "vale", "--json"], env=cluster.variables(), stdout=subprocess.DEVNULL)
time.sleep(3)
cluster.publish("vale", wasm=new)
client.send_signal(signal.SIGINT)
time.sleep(8)
notes = cluster.notes("vale")
verdict(notes.count("bye") > notes.count("hello"), f"the hooks wrote {notes}")
