"""A PostgreSQL server of the script's own, which a change feed fills."""
import atexit
import glob
import shutil
import subprocess
import tempfile

from scene import rig

PRIZES = """export const prizes = table("prize", { columns: { id: t.u32 }, key: "id", public: true });
export const win = reducer({ args: { id: t.u32 }, run(_tx, it) { prizes.insert(it); } });
"""


def with_prizes():
    return rig.module(("export const version", PRIZES + "export const version"))


class Warehouse:
    def __init__(self):
        found = glob.glob("/usr/lib/postgresql/*/bin")
        rig.need(found, "this needs PostgreSQL")
        self.programs, self.folder = found[0], tempfile.mkdtemp(prefix="reprise-warehouse-")
        atexit.register(shutil.rmtree, self.folder)
        shutil.chown(self.folder, "postgres")
        self.manage("initdb", "--no-sync", "--auth", "trust")
        self.manage("pg_ctl", "start", "-l", "log", "-o", f"-h '' -k {self.folder}")
        atexit.register(self.manage, "pg_ctl", "stop", "-m", "immediate")

    def manage(self, program, *words):
        subprocess.run([f"{self.programs}/{program}", "-D", "data", *words], user="postgres", cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def sql(self, text):
        words = [f"{self.programs}/psql", "-qAt", "-h", self.folder, "-U", "postgres", "-v", "ON_ERROR_STOP=1"]
        done = subprocess.run(words, input=text, capture_output=True, text=True, check=False)
        rig.need(done.returncode == 0, done.stderr)
        return done.stdout.strip()

    def feed(self, cluster, *words):
        words = [rig.REPRISE, "changes", "--world", "hub", "--sql", *words]
        done = subprocess.run(words, env=cluster.variables(), capture_output=True, text=True, check=False)
        rig.say(f"the feed exits with {done.returncode}", done.stderr.strip())
        self.sql(done.stdout)
        return done.returncode

    def operations(self, table):
        return self.sql(f"""SELECT op FROM reprise_change WHERE table_name = '{table}' ORDER BY "position", ordinal""").split()

    def rows(self, table):
        """How many rows a table that has only had inserts has since its last reset."""
        return self.operations(table)[::-1].index("reset")
