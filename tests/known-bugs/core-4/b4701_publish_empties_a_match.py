#!/usr/bin/env python3
"""A publish or a setting that reaches a match before it is filled is taken. The match then lacks its template's rows, or the setting.

`reprise publish --world 'vale--*'` runs while two of the template's voters are paused, or with `setting`, `reprise setting set`.
With `plain` there is no fault: each request is sent as soon as its match is listed. The control waits until the match is announced.
"""
from machines import *
import concurrent.futures

POOL = concurrent.futures.ThreadPoolExecutor(8)


def make(node, key):
    return until(lambda: node.ask("PUT", f"/v1/worlds/vale/matches/{key}", seconds=10)[0] == 200, 60)


def rows(node, key):
    return node.sql("SELECT COUNT(*) AS n FROM note", f"vale--{key}", 20)[1]["rows"][0]["n"]


def plain(rig, node, module):
    results = []
    for number in range(20):
        name, made = f"vale--{number}", POOL.submit(make, node, number)
        CONTROL and made.result()
        until(lambda: any(it["name"] == name for it in node.ask("GET", "/v1/worlds")[1]["worlds"]), 10, 0)
        code, it = node.ask("PUT", f"/v1/worlds/{name}/settings/mode", "hard") if number % 2 else node.ask("POST", f"/v1/worlds/{name}/publish", module, 30)
        need(made.result(), "the match was not announced")
        settings = node.ask("GET", f"/v1/worlds/{name}/outside")[1]["settings"]
        say(name, "setting" if number % 2 else "publish", code, it.get("error"), "rows:", count := rows(node, number), settings)
        results.append("setting" if number % 2 and code == 200 and not settings else "rows" if count != 1 else None)
    return any(results), f"of ten matches each, {results.count('rows')} lack their template's rows, and {results.count('setting')} a confirmed setting"


def story(rig):
    node, path = rig.found()[0], rig.module(1, "./camp")
    [rig.join(it) for it in "def" * ("plain" not in WORDS)]
    rig.must("publish", path, "--world", "vale"), rig.must("world", "template", "vale", "--expire-after", 600)
    need(until(lambda: node.ask("POST", "/v1/worlds/vale/call/act", dict(op=1, kind="write", to="", ms=0), 10, "key")[0] == 200, 30), "the write")
    if "plain" in WORDS:
        return plain(rig, node, open(path, "rb").read())
    voters = rig.voters()["vale"]
    directory = [it["name"] for it in node.ask("GET", "/v1/nodes")[1]["nodes"] if it["directory"]]
    away = sorted((it for it in rig.nodes if it.name in voters), key=lambda it: it.name in directory)[:2]
    need(sum(it.name in directory for it in away) < 2, "the directory would be down too")
    node = next(it for it in rig.nodes if it not in away)
    [it.pause() for it in away], time.sleep(4)
    made = POOL.submit(make, node, 1)
    time.sleep(2), CONTROL and ([it.resume() for it in away], made.result())
    code, _ = rig.show(*(["setting", "set", "mode", "hard", "--world", "vale--1"] if "setting" in WORDS else ["publish", path, "--world", "vale--*"]), at=[node])
    [it.resume() for it in away], need(made.result(), "the match was not announced")
    if "setting" in WORDS:
        settings = node.ask("GET", "/v1/worlds/vale--1/outside")[1]["settings"]
        return code == 0 and not settings, f"the command ended with {code}, and the match has the settings {settings}"
    return (count := rows(node, 1)) != 1, f"the match was announced with {count} of its template's 1 rows"


run(story)
