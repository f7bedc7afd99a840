"""CSV across the change to apostrophes.

  read     another program reads `export --plain --format csv`, and removes the apostrophes that the manual names
  import   a file as 495c5681 exported it is imported over the rows that it came from
The control has names that need no apostrophe.
"""
import csv, io
from rig import *

it = Cluster(count=1)
it.publish("ember")
names = ["Ann", "'tis"] if CONTROL else ["76561198243149168", "R2", "P1", "2027-01-31", "1.4.2", "10.0.0.7", "Sum"] if WORDS[0] == "read" else ["'99", "'007'", "'true", "a;'-b"]
[it.call("ember", "write", text=name) for name in names]
if WORDS[0] == "read":
    cells = [row["text"] for row in csv.DictReader(io.StringIO(it.must("export", "note", "-w", "ember", "--plain", "--format", "csv")))]
    found = [cell[1:] if cell.startswith(("'=", "'+", "'-", "'@")) else cell for cell in cells]
else:
    text = "id,text" + "".join(f"\n{place + 1},{name}" for place, name in enumerate(names))
    need(not PREVIOUS or it.must("export", "note", "-w", "ember", "--plain", "--format", "csv", program=PREVIOUS) == text, "495c5681 writes another file")
    open(f"{FOLDER}/note.csv", "w").write(text + "\n")
    it.show("import", "note", f"{FOLDER}/note.csv", "-w", "ember")
    found = it.notes("ember")
verdict(found != names, f"{names} became {found}")
