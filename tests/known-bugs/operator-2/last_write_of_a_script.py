"""`echo "DELETE … WHERE id = 1" | reprise sql`. The control ends it with a semicolon."""
from rig import *

it = Cluster(count=1)
it.publish("ember")
it.call("ember", "write", text="old")
code, _ = it.show("sql", "-w", "ember", input="DELETE FROM note WHERE id = 1" + ";" * CONTROL + "\n")
verdict(code, "a write that 495c5681 ran is refused")
