#!/usr/bin/env python3
"""evolve.py SEED EDITIONS [calm] [mixed]: publishes random editions of a module in Rust under play and faults, and checks the record against a model.

Tables gain, lose, rename, move, widen and convert columns, and change their keys and indexes. A job pays every row of the first table, and
timers and messages carry tokens. With $OLD_PROJECT, every other edition has that checkout's SDK. `torture.rs` runs in a second world.
`mixed` holds the cluster at revision 7, and its nodes are of both $REPRISE and $REPRISE_OLD.
It has shown no bug, and is kept for outside checks to start from. It ends by spoiling its record, to show that the checks can fail.
"""
from scene import *
import collections, copy, itertools, random, threading

SEED, EDITIONS, TABLES, IDS, BALLAST = int(WORDS[0]), int(WORDS[1]), 4, 400, 12_000
dice, numbers = random.Random(SEED), itertools.count(1)
WIDER = {"u8": ["u16", "i16", "u64"], "u16": ["u32", "i32"], "u32": ["u64", "i64"], "i8": ["i16", "i64"], "i16": ["i32"], "i32": ["i64"]}
TEXTS = ["", "a", "a\0", "ab", "é", "x" * 40]
MASK = 2**64 - 1


def mix(seed, salt):
    z = (seed + salt * 0x9E3779B97F4A7C15) & MASK
    z = ((z ^ z >> 30) * 0xBF58476D1CE4E5B9) & MASK
    return z ^ z >> 31


def new_type(depth=0):
    kind = dice.choice(["int", "int", "int", "text", "bool", "enum"] + ["option", "list", "struct", "union"] * (depth < 2))
    inner = lambda: new_type(depth + 1)
    if kind == "option":
        it = inner()
        return it if it[0] == "option" else ["option", it]
    return {"int": lambda: ["int", dice.choice([*WIDER, "u64", "i64"])], "enum": lambda: ["enum", [None, None]], "list": lambda: ["list", inner()],
            "struct": lambda: ["struct", [[next(numbers), inner()], [next(numbers), inner()]]], "union": lambda: ["enum", [None, inner()]]}.get(kind, lambda: [kind])()


def has_order(ty):
    return has_order(ty[1]) if ty[0] == "option" else not any(ty[1]) if ty[0] == "enum" else ty[0] not in ("list", "struct")


def grow(ty, is_indexed):
    if ty[0] == "int":
        ty[1] = dice.choice(WIDER.get(ty[1], [ty[1]]))
    elif ty[0] in ("option", "list"):
        grow(ty[1], is_indexed)
    elif ty[0] == "enum":
        inner = [it for it in ty[1] if it]
        grow(dice.choice(inner), False) if inner and dice.random() < 0.5 else ty[1].append(None if is_indexed or dice.random() < 0.5 else new_type(2))
    elif ty[0] == "struct":
        ty[1].insert(dice.randint(0, len(ty[1])), [next(numbers), ["option", new_type(2)]]) if dice.random() < 0.5 else grow(dice.choice(ty[1])[1], False)


def made(ty, h):
    """What `Made::made` gives in the module."""
    if ty[0] == "int":
        bits, is_signed = int(ty[1][1:]), ty[1][0] == "i"
        return [-(2 ** (bits - 1)) * is_signed, 2 ** (bits - is_signed) - 1, *range(5)][h % 7]
    if ty[0] in ("text", "bool"):
        return TEXTS[h % 6] if ty[0] == "text" else h % 2 == 1
    if ty[0] == "option":
        return None if h % 3 == 0 else made(ty[1], mix(h, 1))
    if ty[0] == "list":
        return [made(ty[1], mix(h, it)) for it in range(h % 3)]
    if ty[0] == "struct":
        return {f"f{name}": made(it, mix(h, name)) for name, it in ty[1]}
    tag = h % len(ty[1])
    return {f"V{tag}": made(ty[1][tag], mix(h, 1))} if ty[1][tag] else f"V{tag}"


def zero(ty):
    return {f"f{name}": zero(it) for name, it in ty[1]} if ty[0] == "struct" else {"int": 0, "text": "", "bool": False, "option": None, "list": [], "enum": "V0"}[ty[0]]


def grown(value, ty):
    """Also reads a value from JSON."""
    if value is None or ty[0] in ("text", "bool"):
        return value
    if ty[0] in ("int", "option", "list"):
        return int(value) if ty[0] == "int" else grown(value, ty[1]) if ty[0] == "option" else [grown(it, ty[1]) for it in value]
    if ty[0] == "struct":
        return {f"f{name}": grown(value.get(f"f{name}"), it) for name, it in ty[1]}
    return value if isinstance(value, str) else {name: grown(it, ty[1][int(name[1:])]) for name, it in value.items()}


def column(**more):
    number = next(numbers)
    return {"name": f"c{number}", "salt": number, "ty": new_type(), **more}


def next_table(old):
    """`id` is unique, and in the key. `paid` is the job's."""
    table = copy.deepcopy(old)
    table["was"], table["function"], columns = None, None, table["columns"]
    for it in columns:
        it.update(source=it["name"], default=False)
    for change in dice.sample(["add", "drop", "rename", "move", "grow", "grow", "index", "index", "unindex", "key", "name", "function"], dice.choice([0, 1, 1, 2, 4])):
        free = [it for it in columns if it["name"] not in ("id", "paid") and it["source"]]
        used = {salt for index in [table["key"], *table["indexes"].values()] for salt in index}
        ordered, it = [it["salt"] for it in columns if has_order(it["ty"]) and it["name"] != "paid"], dice.choice(free) if free else None
        if change == "add":
            columns.insert(dice.randint(0, len(columns)), column(source=None, default=dice.random() < 0.5))
        elif change == "drop" and it and it["salt"] not in used:
            columns.remove(it)
        elif change == "rename" and it:
            it["name"] = f"c{next(numbers)}"
        elif change == "move":
            dice.shuffle(columns)
        elif change == "grow":
            it = dice.choice(free + [it for it in columns if it["name"] == "id"])
            grow(it["ty"], it["salt"] in used)
        elif change == "index" and len(table["indexes"]) < 4:
            table["indexes"][f"i{next(numbers)}"] = dice.sample(ordered, dice.randint(1, min(3, len(ordered))))
        elif change == "unindex" and table["indexes"]:
            del table["indexes"][dice.choice(list(table["indexes"]))]
        elif change == "key":
            table["key"] = list({0, dice.choice(ordered)})
        elif change == "name":
            table["was"], table["name"] = old["name"], f"t{next(numbers)}"
        elif change == "function":
            table["function"] = f"convert{next(numbers)}"
    if table["function"]:
        types = {it["name"]: it["ty"] for it in old["columns"]}
        if all(it["ty"] == types[it["source"]] for it in columns if it["source"]):
            columns.append(column(source=None, default=False))
        else:
            table["function"] = None
    return table


class Source:
    def __init__(self):
        self.names, self.text = {}, ""

    def type(self, ty):
        if ty[0] in ("option", "list"):
            return f"{'Option' if ty[0] == 'option' else 'Vec'}<{self.type(ty[1])}>"
        if ty[0] not in ("struct", "enum"):
            return {"text": "String", "bool": "bool"}.get(ty[0]) or ty[1]
        if repr(ty) not in self.names:
            name = self.names[repr(ty)] = f"D{len(self.names)}"
            if ty[0] == "struct":
                parts = ", ".join(f"f{n}: {self.type(it)}" for n, it in ty[1])
                body = "Self { " + ", ".join(f"f{n}: made(mix(h, {n}))" for n, _ in ty[1]) + " }"
            else:
                parts = ", ".join(f"V{n}" + (f"({self.type(it)})" if it else "") for n, it in enumerate(ty[1]))
                body = f"match h % {len(ty[1])} {{ " + "".join(f"{n} => Self::V{n}{'(made(mix(h, 1)))' if it else ''}, " for n, it in enumerate(ty[1])) + "_ => unreachable!() }"
            self.text += f"#[derive(Data, Clone, PartialEq, PartialOrd)] pub {ty[0]} {name} {{ {parts} }}\nimpl Made for {name} {{ fn made(h: u64) -> Self {{ {body} }} }}\n"
        return self.names[repr(ty)]


COMMON = """
use reprise_module::Outcome;
trait Made { fn made(h: u64) -> Self; }
fn made<T: Made>(h: u64) -> T { T::made(h) }
fn mix(seed: u64, salt: u64) -> u64 { let z = seed.wrapping_add(salt.wrapping_mul(0x9e3779b97f4a7c15)); let z = (z ^ z >> 30).wrapping_mul(0xbf58476d1ce4e5b9); z ^ z >> 31 }
macro_rules! ints { ($($t:ty)*) => { $(impl Made for $t { fn made(h: u64) -> Self { [<$t>::MIN, <$t>::MAX, 0, 1, 2, 3, 4][(h % 7) as usize] } })* } }
ints!(u8 u16 u32 u64 i8 i16 i32 i64);
impl Made for bool { fn made(h: u64) -> Self { h % 2 == 1 } }
impl Made for String { fn made(h: u64) -> Self { ["", "a", "a\\0", "ab", "é", &"x".repeat(40)][(h % 6) as usize].into() } }
impl<T: Made> Made for Option<T> { fn made(h: u64) -> Self { (h % 3 != 0).then(|| made(mix(h, 1))) } }
impl<T: Made> Made for Vec<T> { fn made(h: u64) -> Self { (0..h % 3).map(|it| made(mix(h, it))).collect() } }
#[table] pub struct Payday { #[key] id: u8, #[due] due: Timestamp, #[every] every: Duration, #[cursor] cursor: Cursor, sweeps: u32 }
#[table] pub struct Token { #[key] op: u64, fired: u32, heard: u32, settled: u32 }
#[reducer(init)] pub fn begin(tx: &mut Tx) {}
#[reducer] pub fn start(tx: &mut Tx) -> Result { Ok(tx.payday().upsert(&Payday { id: 0, due: tx.time(), every: Duration::from_secs(2), cursor: Cursor::default(), sweeps: 0 })?) }
#[reducer] pub fn stop(tx: &mut Tx) -> Result<u32> { let job = tx.payday().get(0).unwrap(); ensure!(job.cursor == Cursor::default(), "busy"); tx.payday().delete(0); Ok(job.sweeps) }
fn count(tx: &Tx, op: u64, part: fn(&mut Token) -> &mut u32) -> Result { let mut it = tx.token().get(op).ok_or("no token")?; *part(&mut it) += 1; Ok(tx.token().update(&it)?) }
#[reducer(timer)] pub fn ring(tx: &mut Tx, it: Alarm) -> Result { count(tx, it.op, |it| &mut it.fired)?; tx.send_then("w", "hear", &it, "settle") }
#[reducer(message)] pub fn hear(tx: &mut Tx, it: Alarm) -> Result { count(tx, it.op, |it| &mut it.heard) }
#[reducer(outcome)] pub fn settle(tx: &mut Tx, it: Alarm, outcome: Outcome) -> Result { ensure!(outcome == Outcome::Delivered(()), "{outcome:?}"); count(tx, it.op, |it| &mut it.settled) }
"""


def source(edition, tables, earlier):
    out, arms, audits = Source(), "", ""
    text = COMMON + f"""#[table] pub struct Alarm {{ {"".join(f"x{n}: Option<u8>, " for n in range(edition // 2))} #[key] #[auto] id: u64, op: u64, #[due] due: Timestamp }}
fn alarm(op: u64, due: Timestamp) -> Alarm {{ Alarm {{ {"".join(f"x{n}: None, " for n in range(edition // 2))} id: 0, op, due }} }}\n"""
    for number, table in enumerate(tables):
        columns, name, names = table["columns"], table["name"], {it["salt"]: it["name"] for it in table["columns"]}
        indexes = "".join(f", {'unique' if 0 in salts else 'index'}({index}({', '.join(names[it] for it in salts)}))" for index, salts in table["indexes"].items())
        marks = lambda it: "#[key] " * (it["salt"] in table["key"]) + "#[unique] " * (it["name"] == "id") \
            + (f"#[was({it['source']})] " if it.get("source") not in (None, it["name"]) else "") + f"#[default(made({it['salt']}))] " * it.get("default", False)
        fresh = lambda it, seed: {"id": "id: id as _", "paid": "paid: 0"}.get(it["name"], f"{it['name']}: made(mix({seed}, {it['salt']}))")
        key = ", ".join(f"&it.{it['name']}" for it in columns if it["salt"] in table["key"])
        text += f"""#[table(public, name = "{name}"{f', was = "{table["was"]}"' if table.get("was") else ""}{indexes})]
pub struct R{number} {{ {", ".join(f"{marks(it)}{it['name']}: {out.type(it['ty'])}" for it in columns)} }}\n"""
        if table.get("function"):
            text += f"""#[derive(Data)] pub struct Old{number} {{ {", ".join(f"{it['name']}: {out.type(it['ty'])}" for it in earlier[number]["columns"])} }}
#[migration] pub fn {table["function"]}(old: Old{number}) -> R{number} {{ R{number} {{ {", ".join(
                f"{it['name']}: old.{it['source']}" if it["source"] else fresh(it, "old.id as u64") for it in columns)} }} }}\n"""
        arms += f"""{number} => for id in ids {{
    if let Some(it) = tx.{name}().by_id().get(id as {next(it["ty"][1] for it in columns if it["name"] == "id")}) {{ found += 1; assert!(tx.{name}().delete(({key}))); }}
    if seed % 4 != 0 {{ tx.{name}().insert(R{number} {{ {", ".join(fresh(it, "seed + id as u64") for it in columns)} }})?; }}
}},\n"""
        for index, salts in table["indexes"].items():
            order = lambda row: "(" + "".join(f"&{row}.{names[it]}, " for it in salts) + key.replace("it.", f"{row}.") + ")"
            audits += f"""if table == {number} {{ let all: Vec<_> = tx.{name}().by_{index}().iter().take(300).collect();
    ensure!(all.windows(2).all(|w| {order("w[0]")} < {order("w[1]")}) && tx.{name}().by_{index}().iter().count_rows() as u64 == tx.{name}().count(), "WRONG index {index}"); }}\n"""
    return text + f"""
#[reducer(budget_us = 50_000)] pub fn act(tx: &mut Tx, table: u8, first: u16, count: u16, seed: u64) -> Result<Vec<u32>> {{
    let (ids, mut found) = (first..first + count, 0);
    match table {{ {arms} _ => unreachable!() }}
    tx.token().insert(Token {{ op: seed, fired: 0, heard: 0, settled: 0 }})?;
    tx.alarm().insert(alarm(seed, tx.time() + Duration::from_millis(seed % 3000)))?;
    if seed % 50 == 1 {{ {audits} }}
    ensure!(seed % 11 != 0 || count > 9, "as planned");
    Ok(vec![{edition}, found])
}}
#[reducer(background, budget_us = 5000)] pub fn pay(tx: &mut Tx, job: Payday) -> Result {{
    let ended = tx.sweep(job, 100, |tx, _, mut it: R0| {{ it.paid += 1; Ok(tx.{tables[0]["name"]}().update(&it)?) }})?;
    if let Some(job) = ended {{ tx.payday().update(&Payday {{ sweeps: job.sweeps + 1, ..job }})?; }}
    Ok(())
}}
""" + out.text


def check(editions, record, final):
    """The record has each committed act: its position, its arguments and its answer."""
    model, live, faults = [{} for _ in range(TABLES)], 0, []
    plain = lambda table: [it for it in table["columns"] if it["name"] not in ("id", "paid")]
    for _, act, (edition, found) in [*sorted(record, key=lambda it: it[0]), (None, None, (len(editions) - 1, 0))]:
        faults += ["an edition came back"] * (edition < live)
        for live in range(live + 1, edition + 1):
            for number, table in enumerate(editions[live]):
                start = lambda it, id: made(it["ty"], mix(id, it["salt"])) if table["function"] else made(it["ty"], it["salt"]) if it["default"] else zero(it["ty"])
                model[number] = {id: {it["name"]: grown(row[it["source"]], it["ty"]) if it["source"] else start(it, id) for it in plain(table)} for id, row in model[number].items()}
        if act:
            table, ids = model[act["table"]], range(act["first"], act["first"] + act["count"])
            faults += [f"{act} found {found}"] * (found != sum(table.pop(id, None) is not None for id in ids))
            table.update({id: {it["name"]: made(it["ty"], mix(act["seed"] + id, it["salt"])) for it in plain(editions[live][act["table"]])} for id in ids if act["seed"] % 4})
    faults += ["two acts share a position"] * (len({it[0] for it in record}) < len(record))
    for number, table in enumerate(editions[-1]):
        real = {int(row["id"]): {it["name"]: grown(row[it["name"]], it["ty"]) for it in plain(table)} for row in final["tables"][number]}
        faults += [f"table {number}, row {id}: {real.get(id)} for {model[number].get(id)}" for id in {*real, *model[number]} if real.get(id) != model[number].get(id)][:3]
    faults += [f"paid {it} in {final['sweeps']} sweeps" for it in final["tables"][0] if int(it["id"]) >= IDS + 9 and it["paid"] != final["sweeps"]][:3]
    faults += [f"token {it}" for it in final["tokens"] if (it["fired"], it["heard"], it["settled"]) != (1, 1, 1)][:3]
    return faults + ["the tokens are not those of the committed acts"] * ({int(it["op"]) for it in final["tokens"]} != {it[1]["seed"] for it in record})


def choose_release(node):
    if "mixed" in WORDS:
        node.program = os.environ["REPRISE_OLD" if node.name == "a" or node.name == "b" and random.random() < 0.5 else "REPRISE"]
        node.flags = ["--max-revision", "7"]
    return node


def story(rig):
    first = lambda: {"name": f"t{next(numbers)}", "key": [0], "indexes": {}, "columns": [
        {"name": "id", "salt": 0, "ty": ["int", "u16"]}, {"name": "paid", "salt": -1, "ty": ["int", "u32"]}, column(), column(), column()]}
    editions = [[first() for _ in range(TABLES)]]
    while len(editions) < EDITIONS:
        editions.append([next_table(it) for it in editions[-1]])
    projects = [PROJECT, os.environ.get("OLD_PROJECT", PROJECT)]
    modules = [build(rig, source(number, it, editions[number - 1]), projects[(number + SEED) % 2]) for number, it in enumerate(editions)]
    torture = build(rig, open(f"{HERE}/torture.rs").read().replace("//!", "//"), projects[SEED % 2])
    nodes = found(rig, "--snapshot-log-bytes", "20000", "--archive", f"{rig.folder}/archive", prepare=choose_release)
    rig.must("publish", modules[0], "--world", "w", "--ceiling-us", 100_000)
    rig.must("publish", torture, "--world", "t", "--ceiling-us", 100_000)
    record, faults, rounds, over, counts, seeds = [], [], [], threading.Event(), collections.Counter(), itertools.count(1)

    def act(**arguments):
        status, reply = attempt(rig, "act", **arguments)
        record.append((reply["position"], arguments, reply["value"])) if status == 200 else faults.extend([f"{status} {reply}"] * ("as planned" not in str(reply)))

    def play():
        while not over.wait(0.01):
            act(table=random.randrange(TABLES), first=random.randrange(IDS), count=random.randint(1, 9), seed=next(seeds))

    def torment():
        while not over.wait(0.03):
            status, reply = attempt(rig, "round", "t", seed=random.getrandbits(50), fate=random.choice([0, 0, 0, 1, 2]))
            rounds.append(int(reply["value"])) if status == 200 else faults.extend([f"{status} {reply}"] * ("as planned" not in str(reply) and "OutOf" not in str(reply)))

    def harm():
        while not over.wait(random.uniform(1, 3)):
            node, how = random.choice(nodes), random.choice(["kill", "kill", "stop", "pause", "power_off"])
            getattr(node, how)(), time.sleep(random.uniform(0.2, 1.5))
            node.resume() if how == "pause" else choose_release(node).start()
            counts[how] += 1
            faults.extend([f"{node} is not ready after {how}"] * (not until(node.is_ready, 60)))

    for table in range(TABLES):
        for at in range(0, BALLAST, 1000):
            act(table=table, first=at, count=1000, seed=10**6 + 4 * (table * BALLAST + at) + 2)
    call(rig, "start")
    threads = [threading.Thread(target=it, daemon=True) for it in [play, play, play, torment, *[harm] * ("calm" not in WORDS)]]
    [it.start() for it in threads]
    try:
        for module in modules[1:]:
            time.sleep(random.uniform(1, 4))
            for _ in range(5):
                code, text = rig.command("publish", module, "--world", "w", "--destroy", "--break-clients", at=nodes)
                if code == 0:
                    break
                say("a publish has failed:", text[-400:])
            need(code == 0, "an edition cannot be published")
        time.sleep(3)
    finally:
        over.set(), [it.join() for it in threads]
    ends = []
    need(until(lambda: ends.append(attempt(rig, "stop")) or ends[-1][0] == 200, 60), "the job does not end")
    until(lambda: not rows(rig, "SELECT op FROM token WHERE settled = 0"), 30, 0.5)
    [it.kill() for it in nodes], [it.start() for it in nodes], rig.await_ready()
    final = {"tables": [rows(rig, f"SELECT * FROM {it['name']}") for it in editions[-1]], "tokens": rows(rig, "SELECT * FROM token"), "sweeps": ends[-1][1]["value"]}
    faults += check(editions, record, final) + ["a round was lost or doubled"] * (rounds != list(range(1, len(rounds) + 1)))
    faults += [line for it in nodes for line in it.log().splitlines() if any(word in line for word in ("panicked", "diverge", "corrupt", "damaged", " ERROR "))][:5]
    need(check(editions, record[1:], final), "the checks pass a spoilt record")
    return bool(faults), f"{len(record)} acts, {len(rounds)} rounds, {final['sweeps']} sweeps, {dict(counts)}: {[it[:400] for it in faults[:8]]}"


run(story)
