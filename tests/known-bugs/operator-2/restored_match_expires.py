"""A match has ended, and an operator restores it by name to look into it. The control restores it under another name."""
from rig import *

it = Cluster()
it.publish("vale")
it.must("world", "template", "vale", "--expire-after", "4")
it.must("world", "match", "vale", "party")
it.call("vale--party", "write", text="play"); it.archived("vale--party")
need(until(lambda: "vale--party" not in it.worlds(), 40), "the match does not expire")
name = "inquiry" if CONTROL else "vale--party"
code, text = it.show("restore", "--world", "vale--party", *["--as", name] * CONTROL)
need(code == 0, text)
verdict(until(lambda: name not in it.worlds(), 15) and "expire" not in text, "the restored world is deleted within seconds, and the command did not say that it would be")
