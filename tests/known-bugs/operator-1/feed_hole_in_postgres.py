"""`changes --sql --follow` is piped to `psql`, as the guide says. One statement times out behind a lock. The feed is later
resumed from `max("position")`. The table must have every change. The control takes no lock.

It needs root and PostgreSQL's server, which it runs as `nobody`.
"""
from rig import *
import glob

programs, home, port = glob.glob("/usr/lib/postgresql/*/bin"), tempfile.mkdtemp(dir="/tmp"), str(free_port())
atexit.register(shutil.rmtree, home, ignore_errors=True)
need(programs, "this needs PostgreSQL's server")
shutil.chown(home, "nobody")
nobody = {"user": "nobody", "cwd": home, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
subprocess.run([f"{programs[0]}/initdb", "-N", "-U", "feed", f"{home}/data"], check=True, **nobody)
server = spawn([f"{programs[0]}/postgres", "-D", f"{home}/data", "-k", home, "-h", "", "-p", port], **nobody)
atexit.register(lambda: (server.send_signal(signal.SIGINT), server.wait()))
PSQL = ["psql", "-XqAt", "-h", home, "-p", port, "-U", "feed", "postgres"]
query = lambda sql: subprocess.run([*PSQL, "-c", sql], capture_output=True, text=True).stdout.strip()
need(until(lambda: query("SELECT 1")), "PostgreSQL does not start")
query("ALTER ROLE feed SET lock_timeout = '1s'")

cluster = Cluster()
cluster.publish("vale")
cluster.archived("vale")
words = [REPRISE, "changes", "--world", "vale", "--tables", "note", "--sql"]
feed = spawn([*words, "--follow"], env=cluster.variables(), stdout=subprocess.PIPE)
loader = spawn(PSQL, stdin=feed.stdout)
stored = lambda: query("SELECT after->>'text' FROM reprise_change WHERE op = 'insert' ORDER BY position").split()
cluster.call("vale", "write", text="one")
need(until(stored), "the feed does not load")
cluster.call("vale", "write", text="two")
query(f"BEGIN; {'' if CONTROL else 'LOCK reprise_change;'} SELECT pg_sleep(12); COMMIT")
cluster.call("vale", "write", text="three")
cluster.archived("vale")
until(lambda: "three" in stored(), 10)
feed.kill(); loader.wait()
rest = subprocess.run([*words, "--after", query('SELECT max("position") FROM reprise_change')], env=cluster.variables(), stdout=subprocess.PIPE, check=True)
subprocess.run(PSQL, input=rest.stdout, check=True)
verdict(stored() != ["one", "two", "three"], f"psql exits {loader.returncode}, and after the resume the table has only {stored()}")
