"""B4403: a German spreadsheet that detects dates rewrites text with `Mrz`, `Jänner` or `vorm.`. --control spells the month out."""
from rig import CONTROL, verdict
from spreadsheet import changes

names = ["5. März 2027"] if CONTROL else ["5. Mrz 2027", "5. Jänner 2027", "3 vorm.", "12:30 nachm."]
changed = changes([{"id": id, "chance": 0.5, "name": it} for id, it in enumerate(names, 1)], "de-DE", "--infilter=CSV:44,34,76,1,,0,false,true")
verdict(changed, changed)
