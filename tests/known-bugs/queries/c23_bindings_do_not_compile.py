#!/usr/bin/env python3
"""C23. A table `slot` has a column `slot_columns`. It needs `mcs`."""
from lib import *

SOURCE = """
#[table(public)]
pub struct Slot { #[key] id: u32, %s: u32 }
"""


def compiles(cluster, column):
    out = f"{cluster.folder}/{column}"
    cluster.cli("generate", cluster.build(SOURCE % column), "--language", "csharp", "--namespace", "Probe", "--out", out)
    return subprocess.run(["mcs", "-target:library", "-out:it.dll", "-recurse:*.cs"], cwd=out).returncode == 0


with Cluster(1) as cluster:
    assert compiles(cluster, "width")
    is_broken = not compiles(cluster, "slot_columns")
    verdict(is_broken, f"the C# bindings {'do not ' * is_broken}compile")
