"""Rust modules of this release and of $REPRISE_PREVIOUS drop a column, on each release's nodes and across a rolling upgrade. It needs Cargo."""
from rig import *

PREVIOUS = os.environ["REPRISE_PREVIOUS"]
FIRST = """use reprise_module::prelude::*;
#[table(public)] pub struct Purse { #[key] id: u32, items: Vec<u32> }
#[reducer] pub fn put(tx: &mut Tx, id: u32) -> Result { tx.purse().insert(Purse { id, items: vec![1, 2] })?; Ok(()) }
"""
NEXT = FIRST.replace("items: Vec<u32>", "count: u32").replace("items: vec![1, 2]", "count: 2") + """
#[derive(Data)] pub struct Old { id: u32, items: Vec<u32> }
#[migration] pub fn count_up(old: Old) -> Purse { Purse { id: old.id, count: old.items.len() as u32 } }
"""


def build(program, text):
    stamp = hashlib.sha256((text + program).encode()).hexdigest()[:16]
    path, project = f"{tempfile.gettempdir()}/reprise-operator-{stamp}.wasm", f"{FOLDER}/purse{int(program == PREVIOUS)}"
    if not os.path.exists(path):
        if not os.path.exists(project):
            subprocess.run([program, "new", project], check=True, stdout=subprocess.DEVNULL, env=ENV)
        open(f"{project}/src/lib.rs", "w").write(text)
        subprocess.run([program, "build", project, "--out", path], check=True, capture_output=True, env=ENV)
    return path


first, guessed = build(PREVIOUS, FIRST), build(PREVIOUS, NEXT)
silent, declared = build(REPRISE, NEXT), build(REPRISE, NEXT.replace("[migration]", "[migration(consumes(items))]"))
it, wrong = Cluster(program=PREVIOUS), []
worlds = [f"w{n}" for n in range(8)]
it.publish(*worlds, wasm=first, accept=False); [it.call(world, "put", id=1) for world in worlds]


def expect(passes, world, wasm, *more, program=REPRISE):
    if (it.show("publish", wasm, "--world", world, *more, program=program)[0] == 0) != passes:
        wrong.append(world)


expect(True, "w0", guessed, program=PREVIOUS); expect(True, "w1", declared, program=PREVIOUS); expect(False, "w2", silent, program=PREVIOUS)
it.program = REPRISE; it.roll(); time.sleep(15)
[it.call(world, "put", id=2) for world in worlds]; say([it.status(world).get("revision") for world in worlds])
expect(False, "w3", guessed); expect(False, "w4", guessed, program=PREVIOUS); expect(True, "w5", guessed, "--destroy")
expect(True, "w6", declared); expect(False, "w7", silent)
before = [it.rows(world, "SELECT * FROM purse") for world in worlds]; it.archived(*worlds); it.lose(); it.start()
wrong += ["restart"] * (before != [it.rows(world, "SELECT * FROM purse") for world in worlds]) + ["drill"] * it.show("restore", "--all", "--dry-run")[0]
verdict(wrong, f"not as promised: {wrong}")
