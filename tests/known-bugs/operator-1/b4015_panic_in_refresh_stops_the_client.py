"""B4015: a Rust client's `refresh_token` panics once, and the client stops for good. With --control it does not panic. It needs Cargo."""
import os, shutil, subprocess, tempfile

from rig import CONTROL, FOLDER, Cluster, module, need, verdict

MAIN = """mod world;
use std::sync::atomic::{AtomicBool, Ordering};
#[tokio::main(flavor = "current_thread")]
async fn main() {
    let words = Vec::from_iter(std::env::args());
    let (token, panics) = (words[2].clone(), AtomicBool::new(words[3] == "False"));
    let fresh = move || { assert!(!panics.swap(false, Ordering::SeqCst)); token.clone() };
    let config = reprise_client::Config::new([words[1].clone()]).token(words[4].clone()).refresh_token(fresh);
    let world = world::World::connect(config, "vale").await.unwrap();
    assert!(std::process::Command::new(std::env::var("REPRISE").unwrap()).args(["token", "revoke", "old"]).status().unwrap().success());
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    println!("{:?}", world.reducers.version().await);
}"""
cluster, project, game = Cluster(archive=None), os.path.abspath(os.environ["PROJECT"]), f"{FOLDER}/game"
cluster.publish("vale")
cluster.must("generate", module(), "--language", "rust", "--out", f"{game}/src")
open(f"{game}/src/main.rs", "w").write(MAIN)
open(f"{game}/Cargo.toml", "w").write(f"""package = {{ name = "game", version = "0.1.0", edition = "2024" }}
[dependencies]
reprise-client = {{ path = "{project}/sdk/client" }}
tokio = {{ version = "1", features = ["rt", "macros", "time"] }}""")
shutil.copy(f"{project}/Cargo.lock", game)
old, new = [cluster.json("token", "issue", it, "--worlds", "vale", "--write")[0]["token"] for it in ("old", "new")]
done = subprocess.run(["cargo", "run", "-q", "--offline", "--target-dir", f"{tempfile.gettempdir()}/reprise-b4015", "--", cluster.nodes[0].url, new, str(CONTROL), old],
                      cwd=game, env={**cluster.variables(), "CARGO_PROFILE_DEV_DEBUG": "0"}, capture_output=True, text=True)
need(done.returncode == 0, done.stderr)
outcome = done.stdout.splitlines()[-1]
verdict(outcome != "Ok(1)", f"a later call gave {outcome}")
