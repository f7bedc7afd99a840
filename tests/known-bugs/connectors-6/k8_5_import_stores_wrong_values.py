"""K8-5. f116f0ee's command, which is $REPRISE_OLD, imports a plain CSV export. With --control this release's does."""
from scene import *

MODULE = """import { t, table } from "@reprise/module";
export const heroes = table("hero", { columns: { id: t.u32, name: t.string }, key: "id" });"""
IMPORTER = REPRISE if CONTROL else os.environ["REPRISE_OLD"]

with Cluster(1) as cluster:
    cluster.publish(MODULE)
    cluster.cli("import", "hero", "--world", "w", input='{"id": 1, "name": "Ann"}')
    before = cluster.rows("SELECT * FROM hero")
    text = cluster.cli("export", "hero", "--plain", "--format", "csv", "--world", "w")
    subprocess.run([IMPORTER, "import", "hero", "--world", "w"], env=cluster.env, input=text, text=True)
    after = cluster.rows("SELECT * FROM hero")
    verdict(after != before, f"no one edited {before}, and the import left {after}")
