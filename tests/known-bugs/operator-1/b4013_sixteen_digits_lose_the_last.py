"""B4013: an export that was kept as a workbook comes back with times and ids of 16 digits rounded. --control saves it only as CSV."""
from rig import CONTROL, verdict
from spreadsheet import changes

rows = [{"id": 1, "chance": 0.5, "name": "ore", "owner": 4503599627370497, "found": 1800835351532923}]
changed = changes(rows, "en-US", formats=["csv"] if CONTROL else ["xlsx", "csv"])
verdict(changed, changed)
