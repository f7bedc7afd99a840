"""A copy with a flipped bit serves a view and dies before its audit. The client resumes elsewhere, and keeps the wrong row."""
from rig import *
nodes = cluster(); world(nodes); node = next(it for it in nodes if it is not primary(nodes)); others = [it for it in nodes if it is not node]
time.sleep(2); node.corrupt(account_row(700), account_row(700, BALANCE ^ 1 << 40), pause=False)
watcher = subprocess.Popen([REPRISE, "subscribe", "--json", "--world", "w", "SELECT * FROM account WHERE id = 700"], env={**os.environ, "REPRISE_URL": node.url, "REPRISE_TOKEN": TOKEN}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
atexit.register(watcher.kill); lines = []
threading.Thread(target=lambda: [lines.append(it.strip()) for it in watcher.stdout], daemon=True).start()
def shown(): return [int(it) for it in re.findall(r'"balance": ?(\d+)', "".join(lines))][-1:]
if not until(lambda: shown() == [BALANCE ^ 1 << 40], 10) or "rebuilding" in node.log():
    print("cannot set the scene: the wrong row was not shown, or the copy was caught", lines); sys.exit(2)
node.kill(); node.start(); until(node.is_ready, 30); time.sleep(5)
others[0].call("retag", id=700, tag=1)
if not until(lambda: '"tag":1,' in "".join(lines), 30):
    print("cannot set the scene: the client did not come back", lines); sys.exit(2)
truth = [it.sql("SELECT balance FROM account WHERE id = 700")[0]["balance"] for it in nodes]
verdict(shown() != truth[:1], f"the client's view has {shown()}, and the copies have {truth}")
