"""An export that LibreOffice has opened and saved. It needs `soffice`."""
import json, os, subprocess

from rig import FOLDER, Cluster, module, need

LOOT = 'export const loot = table("loot", { columns: { id: t.u32, chance: t.f64, name: t.string, owner: t.option(t.u64), found: t.option(t.timestamp) }, key: "id" });\n'
SETTINGS = """<oor:items xmlns:oor="http://openoffice.org/2001/registry"><item oor:path="/org.openoffice.Setup/L10N">
<prop oor:name="ooSetupSystemLocale"><value>{}</value></prop></item></oor:items>"""


def changes(rows, locale, *options, formats=("csv",)):
    """The values that differ after an export, a save with no edit, and an import. A refusal changes none."""
    cluster = Cluster(archive=None)
    cluster.publish("vale", wasm=module(("export const version", LOOT + "export const version")))
    cluster.must("import", "loot", "--world", "vale", input=json.dumps(rows))
    subprocess.run([cluster.program, "export", "loot", "--world", "vale", "--format", "csv"], env=cluster.variables(),
                   stdout=open(f"{FOLDER}/loot.csv", "w"), check=True)
    os.makedirs(f"{FOLDER}/office/user")
    open(f"{FOLDER}/office/user/registrymodifications.xcu", "w").write(SETTINGS.format(locale))
    path = f"{FOLDER}/loot.csv"
    for form in formats:
        subprocess.run(["soffice", f"-env:UserInstallation=file://{FOLDER}/office", "--headless", *options, "--convert-to", form,
                        "--outdir", f"{FOLDER}/saved", path], capture_output=True)
        path = f"{FOLDER}/saved/loot.{form}"
    need(os.path.exists(f"{FOLDER}/saved/loot.csv"), "LibreOffice saved nothing")
    cluster.show("import", "loot", f"{FOLDER}/saved/loot.csv", "--world", "vale")
    pairs = zip(rows, cluster.rows("vale", "SELECT * FROM loot ORDER BY id"))
    return ", ".join(f"{old[it]!r} became {new[it]!r}" for old, new in pairs for it in old if old[it] != new[it])
