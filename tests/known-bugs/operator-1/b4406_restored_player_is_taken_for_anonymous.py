"""B4406: as B4003's control, but Ann's function first names an anonymous account. With --control it names her."""
import os, runpy, sys

import rig

os.environ["FIRST"] = "ann" if "--control" in sys.argv else "anonymous"
rig.CONTROL = True
runpy.run_module("b4003_held_call_goes_to_the_other_player")
