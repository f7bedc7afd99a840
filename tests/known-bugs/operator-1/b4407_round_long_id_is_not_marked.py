"""B4407: a long id that ends in 00 is not marked, so an export that a spreadsheet has saved is refused. In the control it ends in 23."""
from rig import CONTROL, FOLDER, verdict
from spreadsheet import changes

changes([{"id": 1, "chance": 0.5, "name": "ore", "owner": 76561198000000100 + 23 * CONTROL}], "en-US")
verdict("E+016" in open(f"{FOLDER}/saved/loot.csv").read(), "the id was saved with an exponent, which an import refuses")
