"""B4401: as B4003, but the page has an inline function and calls in each frame. Bob's last calls are Ann's. --control keeps the function."""
import os, runpy, sys

os.environ["FRAMES"] = "kept" if "--control" in sys.argv else "inline"
sys.argv = [it for it in sys.argv if it != "--control"]
runpy.run_module("b4003_held_call_goes_to_the_other_player")
