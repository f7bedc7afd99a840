// B1916. A publish widens `mass` from f32 to f64, and a C# game that was built before reads 1e300. The control has 1e30.
// It needs `mcs` and `mono`.
import { readdirSync, writeFileSync } from "node:fs";
import { build, cannot, cluster, FOLDER, generate, isControl, publish, run, sql, verdict } from "./rig.mjs";

const source = (type) => `
import { t, table } from "@reprise/module";
table("star", { columns: { id: t.u32, mass: t.${type} }, key: "id", public: true });`;
const [nodes, narrow, wide] = await Promise.all([cluster(), build(source("f32")), build(source("f64"))]);
const mass = isControl ? "1e30" : "1e300";
await publish(narrow);
await publish(wide);
await sql(`INSERT INTO star VALUES (1, ${mass})`);

const folder = await generate(narrow, "csharp");
writeFileSync(`${folder}/Game.cs`, `
static class Game
{
    static void Main(string[] words)
    {
        var world = new Bindings.World(new Reprise.Options("game", words[0]));
        world.Closed += reason => System.Console.WriteLine("closed with " + reason?.Code);
        var loaded = world.Subscribe(world.Tables.Star);
        for (var left = 4000; left > 0 && !loaded.IsCompleted; left--) { world.Pump(); System.Threading.Thread.Sleep(5); }
        if (!loaded.IsFaulted) System.Console.WriteLine("read " + world.Tables.Star.Get(1).Mass.ToString(System.Globalization.CultureInfo.InvariantCulture));
        System.Environment.Exit(0);
    }
}`);
const files = readdirSync(folder, { recursive: true }).filter((it) => it.endsWith(".cs")).map((it) => `${folder}/${it}`);
const built = await run("mcs", [`-out:${FOLDER}/game.exe`, ...files]);
if (built.code) cannot(`this needs mcs and mono: ${built.all}`);
const { code, all } = await run("mono", [`${FOLDER}/game.exe`, nodes[0].url]);
if (code) cannot(`the game did not finish: ${all}`);
verdict(all.includes("Infinity"), `the mass is ${mass}, and the game ${all.trim()}`);
