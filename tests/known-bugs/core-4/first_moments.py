#!/usr/bin/env python3
"""first_moments.py [ROUNDS] [cut]: puts a founder back to each state that its disk had while it founded a cluster alone, which B1106 is about.

The cluster has grown to three by then, and the others are in reach. The founder must never answer from the old state.
With `cut` they are out of reach for two seconds. That is N46, and shows that this check can fail.
"""
from machines import *
import glob, hashlib, threading


def images_during(node, act):
    """Steps the process, and keeps each state of its folder."""
    images, thread = {}, threading.Thread(target=lambda: (act(), time.sleep(0.1)))
    node.pause(), thread.start()
    while thread.is_alive():
        until(lambda: all(open(it).read().rpartition(") ")[2][0] == "T" for it in glob.glob(f"/proc/{node.process.pid}/task/*/stat")), 2, 0.0002)
        files = sorted(it for it in glob.glob(f"{node.data}/**", recursive=True) if os.path.isfile(it))
        digest = hashlib.md5(b"".join(it.encode() + open(it, "rb").read(1 << 20) for it in files)).hexdigest()
        if digest not in images:
            images[digest] = f"{node.disk}/{digest}"
            subprocess.run(["cp", "-a", "--sparse=always", node.data, images[digest]], check=True)
        node.resume(), time.sleep(0.0002), node.pause()
    node.resume()
    return list(images.values())


def story(rig):
    module, wrong = rig.module(), []
    rig.founders = [a := Node(rig, "a")]
    need(until(lambda it=a.start(): it.ask("GET", "/v1/alive")[0], 30), "no start")
    time.sleep(2)
    images = images_during(a, lambda: (until(lambda: a.ask("POST", "/v1/cluster/init", seconds=20)[0] == 200, 30), until(a.is_ready, 30, 0.005)))
    images += images_during(a, lambda: a.ask("PUT", "/v1/worlds/w", seconds=30))
    rig.must("publish", module, "--world", "w")
    b, _ = rig.join("b"), rig.join("c")
    need(until(lambda: len(rig.voters().get("w", "")) == 3, 60), "no growth")
    rig.publish("later"), rig.await_ready()
    say(len(images), "images")
    for number, image in list(enumerate(images)) * int(WORDS[0] if WORDS else 1):
        need(until(lambda: b.act(next(rig.numbers))[0] == 200, 20), "no write")
        rig.await_ready()
        position, over, seen = b.sql("SELECT * FROM head")[1]["position"], threading.Event(), []
        rig.cut([a] * ("cut" in WORDS)), a.wipe(), CONTROL or subprocess.run(["cp", "-a", image, a.data], check=True), a.start()

        def watch(path, body, is_wrong):
            while not over.wait(0.003):
                code, it = a.ask("POST" if body else "GET", f"/v1/{path}", body)
                code in (200, 404) and (code == 404 or is_wrong(it)) and seen.append((path, code, it))
        threads = [threading.Thread(target=watch, args=it) for it in [
            ("worlds", None, lambda it: len(it["worlds"]) < 2), ("worlds/later/sql", "SELECT * FROM head", lambda _: False),
            ("worlds/w/sql", "SELECT * FROM head", lambda it: it["position"] < position)]]
        [it.start() for it in threads]
        "cut" in WORDS and (time.sleep(2), rig.cut())
        took = until(lambda: all(it.is_ready() for it in rig.nodes), 30)
        over.set(), [it.join() for it in threads]
        say("image", number, "ready after", took, len(seen), "wrong", str(seen[:1])[:200])
        wrong += [number] * bool(seen or not took)
        if not took:
            say([it.ask("GET", "/v1/ready") for it in rig.nodes], a.log()[-1500:])
            break
    return wrong, f"of {len(images)} images, {len(wrong)} made the founder answer wrongly or stay away: {wrong}"


isolate()
run(story)
