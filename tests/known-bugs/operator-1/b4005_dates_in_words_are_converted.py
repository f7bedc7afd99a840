"""B4005: text with a weekday is not marked, so a spreadsheet that detects dates rewrites it. --control leaves the weekdays out."""
from rig import CONTROL, verdict
from spreadsheet import changes

names = ["Jan 5", "May 2, 2027"] if CONTROL else ["Mon Jan 5", "Sunday, May 2, 2027"]
changed = changes([{"id": id, "chance": 0.5, "name": it} for id, it in enumerate(names, 1)], "en-US", "--infilter=CSV:44,34,76,1,,0,false,true")
verdict(changed, changed)
