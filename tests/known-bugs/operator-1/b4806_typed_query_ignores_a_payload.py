"""B4806: a typed query for the price Gold(5) also finds Gold(900), in C# or with `rust`. --control gives that row another variant."""
import tempfile

import csharp_client, rust_client
from rig import CONTROL, FOLDER, WORDS, Cluster, module, verdict

wasm = module(("export const version", """export const offers = table("offer", {
  columns: { id: t.u32, price: t.union({ Gold: t.u32, Gems: t.u32 }).named("Price") }, key: "id", public: true });
export const version"""))
cluster = Cluster(archive=None)
cluster.publish("vale", wasm=wasm)
cluster.must("sql", f"""INSERT INTO offer VALUES (1, '{{"Gold": 5}}'), (2, '{{"{"Gems" if CONTROL else "Gold"}": 900}}')""", "--world", "vale")
if WORDS:
    folder = tempfile.mkdtemp(dir=FOLDER)
    cluster.must("generate", wasm, "--language", "rust", "--out", folder)
    found = rust_client.start(cluster, f"""#[path = "{folder}/world.rs"] mod world;
        pause().await;
        let query = world::Offer::all().filter(world::Offer::PRICE.eq(world::Price::Gold(5)));
        println!("{{}}", client.query(&query.to_string()).await.map_or(1, |it| it.rows.len()));""")()
else:
    found = csharp_client.build(cluster, wasm, """
        try { Console.WriteLine(Wait(world.Query(world.Tables.Offer.Where(it => it.Price.Eq(new Price.Gold(5))))).Result.Count); }
        catch (Exception) { Console.WriteLine(1); }""")()
verdict(found != "1", f"one offer costs Gold(5), and the query for that finds {found}")
