#!/usr/bin/env python3
"""N26. Rows that a rule hides share a value in an indexed column. A guest finds the value by which queries are too costly."""
from lib import *

MODULE = """
#[table(visible = "cloak <> 1")]
pub struct Ship { #[key] id: u32, #[index] x: u32, aim: u32, cloak: u32 }
#[reducer] pub fn nothing(tx: &mut Tx) -> Result { Ok(()) }
"""
with Cluster(1) as cluster:
    cluster.publish(cluster.build(MODULE))
    secret = random.randrange(8)
    cluster.load("ship", [dict(id=it, x=secret, aim=0, cloak=1) for it in range(2000)])
    cluster.load("ship", [dict(id=10_000 + guess * 1500 + it, x=1000 + guess, aim=guess, cloak=0) for guess in range(8) for it in range(1500)])

    def ask(guess):
        query = f"SELECT COUNT(*) FROM ship a JOIN ship b ON b.x = a.aim WHERE a.x = {1000 + guess}"
        while (answer := Link(cluster.urls[0]).query(query)).get("code") == "throttled":
            time.sleep(1)
        print(guess, answer.get("code") or answer["rows"])
        return answer.get("code")

    found = [it for it in range(8) if ask(it) == "query_too_costly"]
    verdict(found == [secret], f"the hidden ships are at {secret}, and the guest found {found}")
