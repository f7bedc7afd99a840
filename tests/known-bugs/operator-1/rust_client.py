"""Runs a little Rust with a `client` that has no bindings. It needs Cargo."""
import os, shutil, subprocess, tempfile

from rig import HERE, spawn

ROOT = os.path.abspath(f"{HERE}/../../..")


def start(cluster, statements):
    """They may await `pause()`, which says `ready` and waits for a line."""
    folder = f"{tempfile.gettempdir()}/reprise-rust-client"
    os.makedirs(f"{folder}/src", exist_ok=True)
    shutil.copy(f"{ROOT}/Cargo.lock", folder)
    open(f"{folder}/Cargo.toml", "w").write(f"""[package]\nname = "probe"\nedition = "2024"\n[workspace]\n[dependencies]
        reprise-client = {{ path = "{ROOT}/sdk/client" }}
        tokio = {{ version = "1", features = ["macros", "rt"] }}""")
    open(f"{folder}/src/main.rs", "w").write(f"""async fn pause() {{
            println!("ready");
            _ = tokio::task::spawn_blocking(|| std::io::stdin().read_line(&mut String::new())).await;
        }}
        #[tokio::main(flavor = "current_thread")]
        async fn main() {{ play().await }}
        async fn play() {{
            let config = reprise_client::Config::new(["{cluster.nodes[0].url}"]);
            let client = reprise_client::Client::connect(config, "vale").await.unwrap();
            {statements}
        }}""")
    subprocess.run(["cargo", "build", "--quiet", "--target-dir", "target"], cwd=folder, check=True)
    program = spawn([f"{folder}/target/debug/probe"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert program.stdout.readline() == "ready\n"
    return lambda: program.communicate("\n", timeout=60)[0].strip()
