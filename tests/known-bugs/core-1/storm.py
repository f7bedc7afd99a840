#!/usr/bin/env python3
"""storm.py SEED SECONDS NODES [sleep] [plain] [wild] [costly] [heavy] [fleet] [grow] [old] [archive]: records clients through faults, and gives the record to check.py.

`sleep` lets worlds sleep in lulls, `plain` leaves upgrades out, `wild` overlaps faults, and `costly` has most calls loop.
`heavy` gives watchers much to do, and `fleet` mostly moves and replaces nodes.
With `wild`, `grow` begins with one node, and `old` puts old images on wiped disks. The control has no faults.
`archive` gives the nodes an archive, which is away during half of the faults.
"""
import asyncio, collections, pickle, random, re, struct, threading, uuid
import check
from rig import *
from wire import *

SEED, SECONDS, COUNT = map(int, WORDS[:3] or (1, 60, 3))
RECORD, now = collections.defaultdict(list), time.monotonic
CALLS = RECORD["calls"] = {}
KINDS = [0] * 30 + [1] * 12 + [2] * 12 + [8] * 6 + [3, 3, 4, 4, 5, 9, 9, 16, 16]


class Play:
    is_on, is_over, is_lull = True, False, False
    is_mixed = False  # The last release may answer, so nothing asks for what only this one promises.


async def ask(node, method, path, body, token, key=None, seconds=4):
    body = (body if isinstance(body, (str, bytes)) else json.dumps(body))
    body, writer = body.encode() if isinstance(body, str) else body, None
    try:
        async with asyncio.timeout(seconds):
            reader, writer = await asyncio.open_connection("127.0.0.1", node.port)
            writer.write(f"{method} /v1/{path} HTTP/1.1\r\nHost: 127.0.0.1:{node.port}\r\nConnection: close\r\nAuthorization: Bearer {token}\r\n".encode()
                         + (f"Idempotency-Key: {key}\r\n".encode() if key else b"") + b"Content-Length: %d\r\n\r\n" % len(body) + body)
            head, rest = (await reader.read()).split(b"\r\n\r\n", 1)
            if b"chunked" in head:
                rest = b"".join(rest.split(b"\r\n")[1::2])
            return int(head[9:12]), json.loads(rest)
    except (OSError, ValueError):
        return 0 if writer else 503, {}
    finally:
        writer and writer.close()


def new_call(rig, via, kind=None, **more):
    kind = kind if kind is not None else 6 if random.random() < (0.7 if "costly" in WORDS else 0.002) else random.choice(KINDS + [18] * (not Play.is_mixed))
    op = next(rig.numbers)
    CALLS[op] = call = dict(op=op, via=via, kind=kind, a=random.randrange(16), b=random.randrange(16), sent=now(), answers=[], **more)
    return call


async def rest(seconds):
    await asyncio.sleep(random.random() * seconds * 2)
    while Play.is_lull:
        await asyncio.sleep(0.01)
    return Play.is_on


async def send(rig, call, path, body, token, others=(), key=None):
    """Sends it until it is settled if it has a key, and sometimes once more. A retry may have one of the other tokens."""
    dated = uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62))
    call["key"] = key = key or random.choice([None, f"key-{call['op']}-{random.random()}", str(dated)])
    for attempt in range(12 if key else 1):
        bearer = random.choice([token, *others]) if attempt else token
        others and call.setdefault("names", []).append([token, *others].index(bearer))
        code, it = await ask(random.choice(rig.nodes), "POST", f"worlds/w/{path}", body, bearer, key, random.choice([0.5, 4, 40]))
        verdict = "ran" if code == 200 else "failed" if code == 422 else "unknown" if code in (0, 504) else "refused"
        call["answers"].append((verdict, it.get("position"), it.get("value"), now(), code, it.get("error")))
        if (verdict in ("ran", "failed") or code == 409) and random.random() < (0.5 if others else 0.9):
            break
    return any(it[0] == "ran" for it in call["answers"])


async def caller(rig, own, admins=()):
    """An administrator's retries may come under another name, and another name may take its last key for a new request."""
    spent = None
    while await rest(0.04):
        others, roll = [it for it in admins if it != own and not Play.is_mixed], random.random()
        key = spent if others and roll < 0.2 else None
        token, others = random.choice(others) if key else own, others if roll > 0.6 else []
        if admins and random.random() < 0.3:
            it = new_call(rig, "sql", 13, borrows_key=bool(key))
            await send(rig, it, "sql", f"UPDATE head SET n = n + 1; UPDATE purse SET zone = {it['b'] % 4} WHERE id = {it['a']}; INSERT INTO journal "
                       f"(op, kind, a, b, session, at, sheet) VALUES ({it['op']}, 13, {it['a']}, {it['b']}, 0, 0, 0)", token, others, key)
        else:
            it = new_call(rig, "http", borrows_key=bool(key))
            pad = "x" * random.choice([0] * 12 + [20_000, 300_000])
            await send(rig, it, "call/act", {"pad": pad, **{name: it[name] for name in ("op", "kind", "a", "b")}}, token, others, key)
        spent = None if key or others else it["key"]


async def importer(rig, token):
    while await rest(0.15):
        it = new_call(rig, "import", 17)
        rows = [json.dumps({"id": id, "round": it["op"]}) for id in range(6 + it["op"] % 3)]
        if random.random() < 0.4:
            await send(rig, it, "import/sheet?replace=true", "".join(rows), token)
            continue
        for part in range(2):
            if not await send(rig, dict(it, answers=[]), f"import/sheet/part?id={it['op']}&after={part}&replace=true", "".join(rows[part::2]), token):
                it["is_partial"] = True
                break
        await send(rig, it, f"import/sheet/apply?id={it['op']}&after=2&replace=true", "", token)


async def reader(rig, token):
    while await rest(0.03):
        node, began, which, roll = random.choice(rig.nodes), now(), random.choice([0, 1, 2, 3, 4, 5, 7, 8]), random.random()
        if roll < 0.25:
            code, it = await ask(node, "GET", "worlds/w/status", "", token, seconds=1)
            code == 200 and RECORD["statuses"].append({name: it.get(name) for name in ("node", "role", "epoch", "position", "hash", "receipts_hash", "stop")})
        elif roll < 0.27:
            code, it = await ask(node, "GET", "worlds/w/logs", "", token, seconds=1)
            code == 200 and RECORD["logs"].append((it["since"], it["position"], [(x["position"], int(x["message"])) for x in it["lines"] if x["message"].isdigit()]))
        else:
            code, it = await ask(node, "POST", "worlds/w/sql" + "?freshness=local" * (roll < 0.45), check.QUERIES[which], token, seconds=random.choice([1, 20]))
            if code == 200:
                rows = {tuple(row[name] or 0 for name in sorted(row) if name != "extra") for row in it["rows"]}
                RECORD["reads"].append((began, now(), roll >= 0.45, it["position"], which, 0, rows))


class Player:
    def __init__(self, rig, name):
        self.rig, self.name, self.token, self.attachment, self.position = rig, name, None, 0, 0
        self.forget_session()

    def forget_session(self):
        self.session, self.nonce, self.sequence, self.unsettled, self.rows, self.shapes = None, random.getrandbits(64), 0, {}, {}, {}
        self.can_resume, self.schema = False, None

    def see(self, position, what):
        RECORD["positions"].append((self.name, position, what))
        self.position = position

    def submit(self, sequence, call):
        if call.get("withdrawn"):
            return self.socket.send(b"\2" + uint(sequence))
        arguments = struct.pack(">QIII", call["op"], call["kind"], call["a"], call["b"]) + blob("x" * (100_000 if call["op"] % 200 == 0 else 0))
        self.socket.send(b"\1" + uint(sequence) + uint(min(self.unsettled) - 1) + blob("act") + blob(arguments))

    def spell(self, query):
        """A heavy player's query is their own, and costs more."""
        is_heavy = "heavy" in WORDS and query in (3, 4) and self.name % 3
        return check.QUERIES[query] + "".join(f" AND (gold <> {1000 + self.name + it} OR zone <> {it})" for it in range(5 if is_heavy else 0))

    def subscribe(self):
        held = sorted(self.rows)
        if not self.has_view:
            add, remove, resume = held or [0, 10, 11, 12], [], self.position if self.can_resume else None
        elif random.random() < 0.5:
            add, remove, resume = held, held, None
        else:
            chosen = random.sample(range(1, 10), 3)
            add, remove, resume = [it for it in chosen if it not in held], [it for it in chosen[:2] if it in held], None
        body = uint(1) + many(add, lambda it: uint(it) + blob(self.spell(it))) + many(remove, uint) + maybe(resume, uint)
        self.change, self.kept, seed = (add, remove), ([], False), random.getrandbits(32)
        if self.takes_hashes and random.random() < 0.7:
            hashes = [hash_rows(map(b"".join, self.rows.get(it, {}).values()), seed) for it in add]
            self.socket.send(b"\x09" + body + uint(seed) + many(hashes, uint))
        else:
            self.socket.send(b"\3" + body)

    def apply(self, position, delta, what, is_gap=False):
        sections, events = Reader(delta), []
        while sections:
            query, operations = sections.uint(), Reader(sections.blob())
            while operations:
                head = operations.uint()
                kind, data, rows = head & 3, operations.take(head >> 2), self.rows[query]
                if kind == 3 and self.shapes[query] is None:
                    it = Reader(data)
                    self.shapes[query] = None, it.fields(), it.many(it.uint)
                    continue
                _, columns, key = self.shapes[query]
                if kind == 0:
                    it = Reader(data)
                    row = [it.take(width) for _, width in columns]
                    assert not it
                    rows[b"".join(row[place] for place in key)] = row
                elif kind == 1:
                    mask, values = operations.uint(), Reader(operations.blob())
                    rows[data] = [values.take(columns[place][1]) if mask >> place & 1 else old for place, old in enumerate(rows[data])]
                elif kind == 2:
                    rows.pop(data, None)
                else:
                    events.append((query, int.from_bytes(data[:8], "big")))
        self.see(position, what)
        state = {query: hash(frozenset(plain(self.shapes[query][1], it) for it in rows.values())) for query, rows in self.rows.items()}
        RECORD["views"].append((self.name, self.identity, position, self.head(), state, events, is_gap, what, now(), self.minor))

    def head(self):
        return int.from_bytes(self.rows[0][bytes(4)][1], "big")

    def settle(self, sequence, verdict, position, value, error):
        if not (call := self.unsettled.get(sequence)):
            return
        if verdict == "refused" and call.get("in_doubt"):
            call["withdrawn"], socket = True, self.socket
            return asyncio.get_running_loop().call_later(0.1, socket.send, b"\2" + uint(sequence))
        del self.unsettled[sequence]
        call["answers"].append((verdict, position, value, now(), None, error))
        call["view"] = self.head()
        if position and position > self.position:
            self.apply(position, b"", "reply")

    def on_message(self, it):
        kind = it.uint()
        if kind == 0:
            self.identity, token, self.session, position, schema, _ = it.uint(), it.maybe(it.text), it.uint(), it.uint(), it.schema(), it.many(it.text)
            self.token, self.can_resume, self.schema, self.is_welcome = token or self.token, self.can_resume and schema == self.schema, schema, True
            RECORD["welcomes"].append((self.began, position, self.position))
            self.subscribe()
            for sequence, call in self.unsettled.items():
                call["in_doubt"] = True
                call["withdrawn"] = call.get("withdrawn") or random.random() < 0.2
                self.submit(sequence, call)
        elif kind == 1:
            position, delta = it.uint(), it.blob()
            self.has_view and self.apply(position, delta, "update")
        elif kind == 2:
            sequence, answer = it.uint(), it.uint()
            if answer:
                reply = sequence, ("never", "refused")[answer - 1], None, None, it.error()
            elif (position := it.uint()) and it.uint():
                reply = sequence, "failed", position, None, (it.uint(), it.text())
            else:
                reply = sequence, "ran", position, int.from_bytes(it.blob(), "big"), None
            self.settle(*reply) if self.has_view else self.held.append(reply)
        elif kind == 3:
            it.uint()
            (add, remove), self.change = self.change, None
            if it.uint():
                return RECORD["closings"].append(("subscribe", *it.error()[:2]))
            position, tables, is_resumed, delta = it.uint(), it.many(it.uint), it.uint(), it.blob()
            kept = {query: self.rows.get(query, {}) if is_resumed or query in self.kept[0] else {} for query in add}
            self.rows = {query: rows for query, rows in self.rows.items() if query not in remove} | kept
            self.shapes |= {query: None if table == 65535 else self.schema[table] for query, table in zip(add, tables)}
            what = "swapped" if self.has_view else "resumed" if is_resumed else "vouched" if self.kept[1] else "kept" if self.kept[0] else "loaded"
            self.apply(position, delta, what, what in ("kept", "loaded"))
            self.has_view = self.can_resume = True
            while self.held:
                self.settle(*self.held.pop(0))
        elif kind == 4:
            began, which, is_fresh, floor = self.queries.pop(it.uint())
            if it.uint():
                return it.error()
            position, columns, rows = it.uint(), it.fields(), map(Reader, it.many(it.blob))
            RECORD["reads"].append((began, now(), is_fresh, position, which, self.identity, {plain(columns, [row.take(x[1]) for x in columns]) for row in rows}))
            RECORD["welcomes"].append((0, position, floor))
        elif kind == 6:
            code, message, _ = it.error()
            RECORD["closings"].append(("closing", code, message))
            code in (4, 13) and self.forget_session()
            raise OSError(message)
        elif kind == 7:
            it.many(it.text)
        elif kind == 8:
            position, self.schema = it.uint(), it.schema()
            kept = it.maybe(lambda: it.many(lambda: it.many(lambda: it.blob() if it.uint() else it.uint())))
            if kept is None:
                self.has_view = self.can_resume = False
                self.socket.send(b"\7")
                self.subscribe()
            elif self.has_view:
                for query, rows in self.rows.items():
                    for table, sources in zip(self.schema, kept):
                        if table[0] == self.shapes[query][0]:
                            self.shapes[query] = table
                            rows |= {key: [x if isinstance(x, bytes) else row[x] for x in sources] or row for key, row in rows.items()}
                self.apply(position, b"", "upgraded")
            else:
                self.can_resume = False
                RECORD["closings"].append(("upgraded while loading", 0, ""))
        elif kind == 9:
            it.uint()
        elif kind == 10:
            self.takes_hashes = True
        elif kind == 11:
            self.kept = it.many(it.uint), it.uint()
        elif kind == 12:
            self.takes_hashes, _, _, _ = True, it.uint(), it.uint(), it.uint()
        elif kind == 14:
            it.uint()
        elif kind == 15:
            it.uint(), it.many(it.uint)
        else:
            assert kind == 5, kind

    async def act(self):
        while True:
            await asyncio.sleep(random.random() * 0.12)
            self.socket.send(b"\5")
            if not self.is_welcome:
                continue
            if not self.change and (not self.has_view or random.random() < 0.05):
                self.subscribe()
            if Play.is_lull or Play.is_on and random.random() < 0.001:
                self.is_leaving = random.random() < 0.5
                self.is_leaving and self.socket.send(b"\6")
                return self.socket.writer.close()
            if Play.is_on and len(self.unsettled) < 60:
                for _ in range(random.choice([40] if "costly" in WORDS else [1] * 10 + [3, 3, 20])):
                    self.sequence += 1
                    call = new_call(self.rig, "socket", 7 if random.random() < 0.0005 else None, session=self.session, sequence=self.sequence, who=self.identity)
                    self.unsettled[self.sequence] = call
                    self.submit(self.sequence, call)
            if len(self.queries) < 8 and random.random() < 0.2:
                request, which, is_fresh = next(self.rig.numbers), random.choice([0, 1, 2, 4, 6, 7]), random.random() < 0.6
                self.queries[request] = now(), which, is_fresh, self.position
                self.socket.send(b"\4" + uint(request) + blob(check.QUERIES[which]) + bytes([not is_fresh]))
            if Play.is_on and random.random() < (0.05 if self.name % 2 else 0.002):
                return self.socket.writer.transport.abort()

    async def play(self):
        while not Play.is_over:
            await rest(random.choice([0.01] * 30 + [0.5, 0.5, 4 * Play.is_on]))
            self.attachment, self.began, self.socket, acting = self.attachment + 1, now(), None, None
            self.is_welcome = self.has_view = self.takes_hashes = self.change = self.is_leaving = False
            self.minor = 2 if Play.is_mixed or random.random() < 0.25 else 3
            self.held, self.queries, patience = [], {}, random.choice([1, 1, 3, 30])
            try:
                self.socket = await asyncio.wait_for(Socket.open(random.choice(self.rig.nodes).port, "w", self.minor), 1)
                claim = b"\1" + uint(self.session) if self.session else b"\0" + uint(self.nonce)
                self.socket.send(b"\0\1" + maybe(self.token, blob) + claim + uint(self.attachment))
                acting = asyncio.create_task(self.act())
                while not Play.is_over:
                    async with asyncio.timeout(patience):
                        frame = await self.socket.frame()
                    if Play.is_on and random.random() < 0.001:
                        await asyncio.sleep(random.uniform(1, 4))
                    while frame:
                        self.on_message(frame)
            except (OSError, EOFError):
                pass
            except Exception:
                RECORD["unreadable"].append(traceback.format_exc())
                self.rows, self.can_resume = {}, False
            finally:
                acting and acting.cancel()
                self.socket and self.socket.writer.close()
                self.is_leaving and self.forget_session()


def plain(columns, row):
    return tuple(int.from_bytes(value, "big") for (name, _), value in sorted(zip(columns, row)) if name != "extra")


async def publisher(rig):
    while await rest(3):
        edition = random.choice([1, 2, 3])
        options = ["reuse=annex,purse.extra"] * (not Play.is_mixed) + ["destroy=annex,purse.extra"] * (edition != 2)
        code, _ = await ask(random.choice(rig.nodes), "POST", "worlds/w/publish" + "?" * bool(options) + "&".join(options), open(rig.module(edition), "rb").read(), rig.token, seconds=10)
        RECORD["publishes"].append(code)


async def churner(rig):
    while await rest(0.02):
        first = random.randrange(100, 18_000)
        await ask(random.choice(rig.nodes), "POST", "worlds/w/sql", f"UPDATE purse SET zone = 5 - zone WHERE id BETWEEN {first} AND {first + 2000}", rig.token)


def overlap(rig, dice):
    """Faults that do not wait for each other. At most one harms a disk."""
    paused, harms, drained = set(), ["wipe"] * ("grow" not in WORDS or bool(RECORD["faults"])), set()
    for _ in range(14):
        node, step = dice.choice(rig.nodes), dice.choice("kill reboot stop pause cut cut mend failover".split() + harms + ["drain", "copy"] * (COUNT > 3))
        if node in paused:
            step, _, _ = "resume", paused.remove(node), node.resume()
        elif not node.process:
            step, _ = "start", node.start()
        elif step in ("kill", "reboot", "stop", "wipe"):
            {"kill": node.kill, "reboot": node.power_off, "stop": node.stop, "wipe": node.wipe}[step]()
            if step == "wipe":
                harms.clear()
                os.path.exists(f"{node.disk}/image") and os.rename(f"{node.disk}/image", node.data)
            elif harms and "old" in WORDS and not os.path.exists(f"{node.disk}/image"):
                shutil.copytree(node.data, f"{node.disk}/image")
            dice.random() < 0.7 and node.start()
        elif step == "pause":
            paused.add(node), node.pause()
        elif step in ("cut", "mend"):
            rig.cut([node] * (step == "cut"), dice.sample([it for it in rig.nodes if it is not node], dice.randrange(1, COUNT)))
        elif step == "failover":
            node.ask("POST", "/v1/worlds/w/failover", seconds=0.2)
        elif step == "drain":
            drained.add(node), node.ask("PUT", f"/v1/nodes/{node}/drain", seconds=0.3)
        else:
            node.ask(dice.choice(["PUT", "DELETE"]), f"/v1/worlds/w/copies/{node}", seconds=0.3)
        say(" ", step, node)
        time.sleep(dice.choice([0, 0.05, 0.2, 0.5, 1, 3]))
    rig.cut(), [it.resume() for it in paused], [it.process or it.start() for it in rig.nodes]
    for node in drained:
        until(lambda: dice.choice(rig.nodes).ask("DELETE", f"/v1/nodes/{node}/drain")[0] == 200, 30)


def set_archive(rig, is_there):
    """The archive's path is a link, to its folder or to a plain file."""
    if "archive" in WORDS:
        os.makedirs(f"{rig.folder}/store", exist_ok=True)
        os.symlink(f"{rig.folder}/store" if is_there else rig.secrets, f"{rig.folder}/link")
        os.replace(f"{rig.folder}/link", f"{rig.folder}/archive")


def read_archive(rig):
    def rows(text, point):
        code, out = rig.command("--json", "sql", text, "--world", "w", "--at", point, "--archive", f"{rig.folder}/archive", seconds=300)
        code and say("archive", point, out)
        return [row for line in out.splitlines() if line.startswith("{") and not code for it in [json.loads(line)] for row in it.get("rows", [it])]

    until(lambda: not any((it.status().get("archive") or {}).get("alarm") for it in rig.nodes), 60), time.sleep(3)
    RECORD["archived"] = [it for it in rows("SELECT * FROM journal ORDER BY id", "latest") if "op" in it]
    for began, end in RECORD["outages"]:
        if positions := [it[2] for it in RECORD["views"] if began < it[8] < end]:
            position = random.choice(positions)
            RECORD["pasts"].append((position, next((it["n"] for it in rows(check.QUERIES[0], position) if "n" in it), None)))


def faults(rig):
    dice, end = random.Random(SEED), now() + SECONDS
    nap = lambda: time.sleep(dice.choice([0.05, 0.3, 1, 2.5, 4, 7]))
    while now() < end and not CONTROL:
        name = next((it for node in rig.nodes if (it := node.status().get("primary"))), "a")
        voters = rig.voters().get("w", "abc")
        x, y, z = dice.sample(sorted(rig.nodes, key=lambda it: it.name not in voters)[:3], 3)
        if dice.random() < 0.4:
            x, y, z = sorted([x, y, z], key=lambda it: it.name != name)
        if "sleep" in WORDS:
            Play.is_lull = True
            threading.Timer(dice.uniform(8, 12), setattr, (Play, "is_lull", False)).start()
            time.sleep(7.5)
        fault = dice.choice("kill reboot stop pause cut bridge wipe old blackout kill-all pause-two stutter flap cut-kill failover damage lost readdress".split() + ["drain", "retire", "copy", "swap"] * (COUNT > 3))
        fault = "wild" if "wild" in WORDS else dice.choice(["readdress", "swap", "retire", "lost", "copy", fault]) if "fleet" in WORDS else fault
        if {"sleep", "heavy"} & set(WORDS):
            say("gauges", [line for it in rig.nodes for line in it.metrics() if re.search(r"^\w+(sleep|view_lanes)\S* [1-9]", line)])
        outage = "archive" in WORDS and dice.random() < 0.5 and now()
        outage and (set_archive(rig, False), time.sleep(2))
        say(fault, x, y, "primary", name, "and no archive" * bool(outage))
        if fault in ("kill", "reboot", "stop", "wipe"):
            {"kill": x.kill, "reboot": x.power_off, "stop": x.stop, "wipe": x.wipe}[fault](), nap()
        elif fault in ("pause", "pause-two"):
            paused = [x, y][:1 + (fault != "pause")]
            [it.pause() for it in paused], nap(), [it.resume() for it in paused]
        elif fault in ("cut", "bridge", "cut-kill"):
            rig.cut([x], [y] if fault == "bridge" else None), nap()
            fault == "cut-kill" and (y.kill(), rig.cut(), nap())
        elif fault == "old":
            x.pause(), time.sleep(0.05), shutil.copytree(x.data, f"{x.disk}/image"), x.resume(), nap()
            x.wipe(), os.rename(f"{x.disk}/image", x.data)
        elif fault in ("blackout", "kill-all"):
            [it.pause() for it in rig.nodes], [it.power_off() if fault == "blackout" else it.kill() for it in rig.nodes]
        elif fault in ("stutter", "flap"):
            for it in dice.choices([x, y, z], k=12):
                it.pause() if fault == "stutter" else rig.cut([it])
                time.sleep(dice.random() * 0.7), it.resume()
        elif fault == "failover":
            [it.ask("POST", "/v1/worlds/w/failover") for it in dice.choices([x, y, z], k=8)]
        elif fault == "damage":
            x.kill()
            files = [path for home, _, names in os.walk(x.data) for it in names if os.path.getsize(path := f"{home}/{it}") > 4096]
            with open(path := dice.choice(files), "r+b") as file:
                file.seek(dice.randrange(os.path.getsize(path) - 64)), file.write(dice.randbytes(64))
        elif fault == "lost":
            x.wipe(), time.sleep(1), nap(), say(rig.command("node", "lost", x.name, seconds=20))
        elif fault == "drain":
            y.ask("PUT", f"/v1/nodes/{x}/drain"), time.sleep(dice.random()), dice.choice(rig.nodes).kill().start(), time.sleep(4)
            until(lambda: y.ask("DELETE", f"/v1/nodes/{x}/drain")[0] == 200, 30)
        elif fault == "readdress":
            x.power_off().peer = free_port()
            nap()
        elif fault == "swap":
            y = dice.choice([it for it in rig.nodes if it is not x])
            x.kill().peer, y.kill().peer = y.peer, x.peer
        elif fault == "retire":
            x = dice.choice(rig.nodes[3:])
            say(rig.command("node", "drain", x.name, seconds=40), until(lambda: y.ask("DELETE", f"/v1/nodes/{x}")[0] in (0, 200, 404), 20))
            set_archive(rig, True)  # A retired node stays until the archive has its log.
            until(lambda: not x.is_running(), 20) and x.wipe()
        elif fault == "wild":
            overlap(rig, dice)
        elif fault == "copy":
            [x.ask(dice.choice(["PUT", "PUT", "DELETE"]), f"/v1/worlds/w/copies/{it}") for it in rig.nodes if it.name not in voters]
        rig.cut()
        for node in rig.nodes:
            node.process and not node.is_running() and RECORD["unreadable"].append(f"{node} exited: {node.log()[-400:]}")
            node.is_running() or node.start()
        took = until(lambda: all(it.is_ready() for it in rig.nodes), 45)
        RECORD["faults"].append((fault, took))
        if outage:
            say("  archive alarms", [bool((it.status().get("archive") or {}).get("alarm")) for it in rig.nodes])
            set_archive(rig, True), RECORD["outages"].append((outage, now()))
        if not took:
            return say([(it.state(), it.ask("GET", "/v1/ready")) for it in rig.nodes])
        until(lambda: not Play.is_lull, 20)
        time.sleep(dice.random() * 2)
    time.sleep(max(0, end - now()))


async def storm(rig):
    node = rig.nodes[0]
    issued, second = (node.ask("POST", f"/v1/tokens/{it}", {"worlds": ["w"], "write": True})[1]["token"] for it in ("backend", "shop"))
    guests = [node.ask("POST", "/v1/guest")[1]["token"] for _ in range(6)]
    players = [Player(rig, it) for it in range(14)]
    playing = [asyncio.create_task(it.play()) for it in players]
    others = [caller(rig, it) for it in guests] + [caller(rig, it, [issued, second, rig.token]) for it in [issued, rig.token] * 4]
    others += [job(rig, it) for it in (issued, rig.token) for job in (importer, reader, reader, reader)] + ([] if "plain" in WORDS else [publisher(rig)])
    others = asyncio.gather(*others, *[churner(rig) for _ in range(2 * ("heavy" in WORDS))])
    await asyncio.to_thread(faults, rig)
    Play.is_on = False
    await others
    for waited in range(30):
        await asyncio.sleep(1)
        if waited > 8 and not any(it.unsettled or not it.has_view for it in players):
            break
    RECORD["ends"] = [(it.name, len(it.unsettled), it.has_view and it.head(), it.session) for it in players]
    for world in ("w", "far"):
        rows = RECORD[world] = []
        while page := node.sql(f"SELECT * FROM journal WHERE id > {rows[-1]['id'] if rows else 0} ORDER BY id LIMIT 5000", world, 20)[1]["rows"]:
            rows += page
    Play.is_over = True
    await asyncio.gather(*playing)


def story(rig):
    rig.module(2), rig.module(3)
    set_archive(rig, True)
    archive = ["--archive", f"{rig.folder}/archive", "--archive-interval", "500ms", "--archive-snapshot-interval", "15s"] * ("archive" in WORDS)
    node = rig.found("a" if "grow" in WORDS else "abc", flags=["--sleep-after-ms", "300"] * ("sleep" in WORDS) + archive)[0]
    [rig.join(it) for it in "defgh"[:COUNT - 3]]
    rig.publish(), rig.publish("far"), rig.must("messages", "accept", "w", "--world", "far"), rig.await_ready()
    # Enough rows that views are loaded on other threads, and that upgrades take several steps.
    answer = node.ask("POST", "/v1/worlds/w/import/purse", "".join(json.dumps(dict(id=it, zone=2, gold=0)) for it in range(100, 20_000)), 20)
    need(answer[0] == 200, answer)
    "grow" in WORDS and [Node(rig, it) for it in "bc"]
    try:
        asyncio.run(storm(rig))
        "archive" in WORDS and read_archive(rig)
    finally:
        pickle.dump(RECORD, open(f"{rig.folder}/record", "wb"))
    broken = check.report(RECORD)
    return broken, f"broken: {sorted(broken)}"


isolate()
run(story)
