"""B4012: what LibreOffice, a newer Excel or a German one leaves of a failed formula is imported as text. --control uses `#N/A`."""
from rig import CONTROL, Cluster, verdict

cluster = Cluster(archive=None)
cluster.publish("vale")
cells = ["#N/A"] if CONTROL else ["Err:502", "Err:522", "#SPILL!", "#NV", "#WERT!", "#BEZUG!"]
taken = [it for it in cells if cluster.run("import", "note", "--world", "vale", input=f"id,text\n1,{it}\n")[0] == 0]
verdict(taken, f"these were imported without a word: {taken}")
