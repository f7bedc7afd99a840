"""B4108: a template that is restored from the last release's archive is no template, and nothing says so.

It needs that release in $REPRISE_OLD. With `held`, the archive is this release's at `--max-revision 6`. In the control
it is at revision 7.
"""
from rig import *

is_held = "held" in WORDS
old = Cluster(program=REPRISE if CONTROL or is_held else os.environ["REPRISE_OLD"], flags=["--max-revision", "6"] * is_held)
old.publish("vale")
old.must("world", "template", "vale", "--expire-after", 600)
old.must("world", "match", "vale", "x")
old.archived("vale", "vale--x")
time.sleep(12)
old.lose()
cluster = Cluster()
code, text = cluster.show("restore", "--all")
need(code == 0, text)
is_lost = cluster.show("world", "match", "vale", "y")[0] != 0
verdict(is_lost and "template" not in text, "`restore --all` exits with 0 and no note, and the template makes no match")
