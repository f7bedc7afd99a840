// A Rust game's threads read the tables in overlapping turns, and one turn takes 200 ms. In the control it takes 30.
import * as fs from "node:fs";
import { build, cannot, cluster, FOLDER, isControl, must, PROJECT, publish, run, SHOP, verdict } from "./rig.mjs";

const module = await build(SHOP);
const [game, target] = [`${FOLDER}/game`, process.env.CARGO_TARGET_DIR ?? `${FOLDER}/target`];
fs.mkdirSync(`${game}/src`, { recursive: true });
fs.writeFileSync(`${game}/Cargo.toml`, `[package]
name = "starved"
edition = "2024"
[workspace]
[dependencies]
reprise-client = { path = "${PROJECT}/sdk/client" }
tokio = { version = "1", features = ["macros", "rt-multi-thread", "time"] }
[profile.dev]
debug = false
`);
fs.copyFileSync(`${PROJECT}/Cargo.lock`, `${game}/Cargo.lock`);
fs.copyFileSync(new URL("starved_update.rs", import.meta.url), `${game}/src/main.rs`);
await must("generate", module, "--language", "rust", "--out", `${game}/src`);
const built = await run("cargo", ["build", "--quiet", "--offline", "--target-dir", target], { cwd: game });
if (built.code) cannot(built.all);

const nodes = await cluster();
await publish(module);
const played = await run(`${target}/debug/starved`, [nodes[0].url, isControl ? 30 : 200]);
if (played.code) cannot(played.all);
const [earlier, later, saved] = played.out.trim().split(" ").map(Number);
if (!earlier) cannot("the game never saw a score");
verdict(later === earlier, `the game saw the score ${earlier}, and five seconds later ${later}. The world has ${saved}`);
