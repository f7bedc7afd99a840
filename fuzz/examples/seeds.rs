//! Builds the module that the targets run, and gives each target's corpus its first inputs.

use std::error::Error;
use std::fs;

use reprise_fuzz::*;

fn main() -> Result<(), Box<dyn Error>> {
    let corpus = module_path().with_file_name("");
    fs::create_dir_all(&corpus)?;
    fs::write(module_path(), reprise_builder::bundled_module("mischief")?)?;

    for (target, seeds) in [
        ("client_frames", client_frames::seeds()),
        ("inputs", inputs::seeds()),
        ("log", log::seeds()),
        ("module", module::seeds()),
        ("peer_messages", peer_messages::seeds()),
        ("schema", schema::seeds()),
        ("server_frames", server_frames::seeds()),
        ("snapshot", snapshot::seeds()),
        ("sql", sql::seeds()),
        ("websocket", websocket::seeds()),
    ] {
        fs::create_dir_all(corpus.join(target))?;
        for (number, seed) in seeds.iter().enumerate() {
            fs::write(corpus.join(format!("{target}/seed-{number}")), seed)?;
        }
    }
    Ok(())
}
