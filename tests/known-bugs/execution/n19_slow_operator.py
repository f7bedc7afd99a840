"""The simulator's operator sends each step of a rewind to any node, and waits if that has no copy. Eighty steps can outlast the check of liveness."""
from harness import *

done = subprocess.run([REPRISE, "sim", "--scenario=removed_copy_comes_back", "--seed=536"], capture_output=True, text=True)
assert "of 1 seeds failed" in done.stdout, done.stderr
verdict("steps to go" in done.stdout, done.stdout.splitlines()[0])
