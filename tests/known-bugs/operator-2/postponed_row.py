"""An import adds two players, with names that later lines give up. One has the id 0, for the counter to fill in.

The control has the lines that give up the names first.
"""
from rig import *

it = Cluster(count=1)
it.publish("ember")

def load(*rows):
    open(f"{FOLDER}/player.csv", "w").write("id,name,gold,rating,seen,banned\n" + "".join(f"{row},1,1,1,false\n" for row in rows))
    return it.show("import", "player", f"{FOLDER}/player.csv", "-w", "ember")[0]

need(load("1,ann", "2,bob") == 0, "the first import fails")
new, renamed = ["0,ann", "3,bob"], ["1,ann-old", "2,bob-old"]
code = load(*(renamed + new if CONTROL else new + renamed))
names = it.column("ember", "player", "name")
verdict(code == 0 and len(names) < 4, f"the import of four rows exits 0, and the table has {names}")
