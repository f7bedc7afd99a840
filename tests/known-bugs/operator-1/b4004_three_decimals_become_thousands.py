"""B4004: a German LibreOffice reads an export's 0.125 as 125, and the import stores that. --control uses an American one."""
from rig import CONTROL, verdict
from spreadsheet import changes

rows = [{"id": id, "chance": it, "name": "ore"} for id, it in enumerate([0.125, 0.001, 26.519, 0.5, 0.25], 1)]
changed = changes(rows, "en-US" if CONTROL else "de-DE")
verdict(changed, changed)
