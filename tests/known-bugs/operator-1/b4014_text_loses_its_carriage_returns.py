"""B4014: text with a carriage return or a NUL comes back from a spreadsheet without it. --control has only a line feed."""
from rig import CONTROL, verdict
from spreadsheet import changes

names = ["one\ntwo"] if CONTROL else ["one\r\ntwo", "Ann\0a"]
changed = changes([{"id": id, "chance": 0.5, "name": it} for id, it in enumerate(names, 1)], "en-US")
verdict(changed, changed)
