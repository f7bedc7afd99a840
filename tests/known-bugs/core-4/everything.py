#!/usr/bin/env python3
"""everything.py BINARY LAST_RELEASE FOLDER [SEED] [AT_ONCE] [SCENE…]: runs every recorded storm of the core, and checks each record.

It needs root, loop devices, nft and gcc, and `npm ci` for the scene `mixed`. Three at once take about 50 minutes on a busy machine.
A word with `=` in a scene is a setting of its nodes.
FOLDER gets each scene's log, and the record and nodes' logs of one that fails. It exits with 1 if a promise is broken, and 2 if a scene is.
"""
import concurrent.futures, glob, os, shutil, subprocess, sys

SCENES = {
    "three": "weather.py {} 150 3 usual",
    "sleepers-eight": "sleepers.py {} 180 8",
    "rolling-three": "rolling.py {} 60 3 usual",
    "eight": "weather.py {} 150 8 usual fleet",
    "sleepers-three": "sleepers.py {} 180 3 disks",
    "post-eight": "post.py {} 120 8",
    "disks-and-clocks": "weather.py {} 150 3",
    "sleepers-wild": "sleepers.py {} 150 5 wild brisk",
    "rolling-eight": "rolling.py {} 60 8 usual",
    "wild": "weather.py {} 120 4 usual wild old",
    "sleepers-rolling": "sleepers.py {} 150 4 rolling",
    "post-three": "post.py {} 120 3",
    "watchers-sleep": "../core-1/storm.py {} 150 4 sleep",
    "grow": "../core-1/storm.py {} 60 3 wild grow",
    "mixed": "../core-2/mixed_versions.py 30",
    "sleepers-clocks": "sleepers.py {} 150 3 clocks",
    "expiry": "post.py {} 120 4 expiry",
    "flicker": "flicker.py 60 lone",
    "behind": "flicker.py 50 behind",
    "first-moments": "first_moments.py",
    "spoilt": "weather.py {} 25 3 usual",
    "loss": "post.py {} 60 5 loss",
    "misfits": "misfits.py {} 100 5",
    "moult-three": "moult.py {} 150 3 disks",
    "moult-five": "moult.py {} 150 5 wild",
    "moult-large": "moult.py {} 150 4 large",
    "moult-rolling": "moult.py {} 70 4 rolling",
    "moult-clocks": "moult.py {} 120 3 clocks",
    "costly": "../core-1/storm.py {} 90 3 costly BATCHING_WORLDS=0",
    "batching": "weather.py {} 120 4 usual BATCHING_WORLDS=0",
    "threads": "../core-1/storm.py {} 120 3 heavy GATEWAYS=3 VIEW_ACTORS=3 WRITE_DELAY_MS=0",
    "snapshots": "../core-1/storm.py {} 120 4 wild old SNAPSHOT_LOG_BYTES=4096 SNAPSHOT_SCRUB_MS=1000 BATCHING_WORLDS=0",
    "restless": "post.py {} 120 6 REPAIR_GRACE_MS=500 SURVEY_INTERVAL_MS=200 DROP_STOPPED_AFTER_MS=0",
    "cramped": "sleepers.py {} 120 3 MEMORY_MB=64",
    "outages": "../core-1/storm.py {} 120 3 archive SNAPSHOT_LOG_BYTES=65536",
}
HERE = os.path.dirname(os.path.abspath(__file__))
NEW, OLD, FOLDER = map(os.path.abspath, sys.argv[1:4])
SEED, AT_ONCE = map(int, (sys.argv[4:6] + [1, 3][len(sys.argv[4:6]):]))
ENV = {"MODULES": f"{FOLDER}/modules", "PROJECT": os.path.abspath(f"{HERE}/../../.."), **os.environ, "REPRISE": NEW, "REPRISE_OLD": OLD,
       "REPRISE_BEFORE": OLD, "CARGO_NET_OFFLINE": "true", "KEEP": "1", "PYTHONDONTWRITEBYTECODE": "1"}
BUILD = """from machines import *
def story(rig):
    [rig.module(it) for it in (1, 2, 3)], [rig.module(1, f"./{it}") for it in ("post", "edition", "camp")], [rig.module(it, "./moult") for it in (1, 2, 3)]
    return False, "built"
del os.environ["KEEP"]
run(story)"""


def play(name):
    home, words = f"{FOLDER}/{name}-{SEED}", SCENES[name].format(SEED + list(SCENES).index(name)).split()
    settings, words = dict(f"REPRISE_{it}".split("=") for it in words if "=" in it), [it for it in words if "=" not in it]
    os.makedirs(home)
    with open(f"{home}.log", "w") as log:
        run = lambda *words, **more: subprocess.run(["timeout", "-k5", "900", sys.executable, *words], cwd=HERE, env={**ENV, "TMPDIR": home, **more}, stdout=log, stderr=log).returncode
        code = run(*words, **settings)
        if name == "spoilt" and code == 0:
            code = run("weather.py", SPOIL=glob.glob(f"{home}/*/record")[0])
    for path in glob.glob(f"{home}/*/*"):
        if not path.endswith((".log", "record")):
            shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)
    code or shutil.rmtree(home)
    last = open(f"{home}.log").read().splitlines()[-1]
    code = code if code == 0 or last.startswith("BUG: ") else 2
    print(f"{name}: {last[:300]}" if code != 1 else f"{last[:300]} in {name}", flush=True)
    return code


os.makedirs(ENV["MODULES"], exist_ok=True)
subprocess.run([sys.executable, "-c", BUILD], cwd=HERE, env=ENV, check=True)
codes = list(concurrent.futures.ThreadPoolExecutor(AT_ONCE).map(play, sys.argv[6:] or SCENES))
sys.exit(1 if 1 in codes else max(codes))
