"""B3106: a template is deleted, and another game takes its name. Its key is answered with the old game's match.

With --control, the key is a new one.
"""
from scene import gold, rig


def story(cluster):
    a, _, _ = rig.played(cluster)
    cluster.must("world", "template", "bank", "--expire-after", 0)
    cluster.must("world", "match", "bank", "lobby")
    rig.need(a.ask("DELETE", "/v1/worlds/bank", seconds=20)[0] == 200, "not deleted")
    cluster.publish()
    rig.need(a.call("bank", "give", id=1, gold=5)[0] == 200, "no write")
    cluster.must("world", "template", "bank")
    code, answer = a.ask("PUT", f"/v1/worlds/bank/matches/{'other' if rig.CONTROL else 'lobby'}", seconds=20)
    if code != 200:
        return False, f"the key is refused: {answer}"
    held = gold(a, 1, answer["name"])
    return held != 5, f"the new template has had 5 gold since before it was one, and its first match has {held}"


rig.isolate()
rig.run(story)
