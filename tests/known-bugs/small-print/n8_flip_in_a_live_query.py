"""A bit flips in the value that a live query compares with. Its client never gets a row that has the value."""
from rig import *
TAG = 0x1234_5678_9ABC_DE10
nodes = cluster(); world(nodes); node = next(it for it in nodes if it is not primary(nodes)); other = primary(nodes)
queries = [f"SELECT * FROM account WHERE tag = {TAG}", "SELECT * FROM account WHERE id = 701"]
watcher = subprocess.Popen([REPRISE, "subscribe", "--json", "--world", "w", *queries], env={**os.environ, "REPRISE_URL": node.url, "REPRISE_TOKEN": TOKEN}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
atexit.register(watcher.kill); lines = []
threading.Thread(target=lambda: [lines.append(it.strip()) for it in watcher.stdout], daemon=True).start()
def shows(text): return text in "".join(lines)
if not until(lambda: shows('"id":701'), 10):
    print("cannot set the scene: the view did not load", lines); sys.exit(2)
flips = 0 if sys.argv[1:] == ["control"] else sum(node.corrupt(struct.pack(order, TAG), struct.pack(order, TAG ^ 1), pause=False) for order in ("<Q", ">Q"))
other.call("retag", id=700, tag=TAG); other.call("retag", id=701, tag=4242)
if not until(lambda: shows('"tag":4242'), 30):
    print("cannot set the scene: the later write did not arrive", lines); sys.exit(2)
verdict(not until(lambda: shows('"id":700'), 10), f"after {flips} flips the view has {'the' if shows('700') else 'no'} row with that tag")
