//! Nodes with a low limit on open files, of which the log must always have enough.

use std::fs;
use std::net::TcpListener;

use reprise_harness::Shop;
use serde_json::json;

use crate::outside::set_secret;
use crate::rig::{Stage, wait_until};

const FILES: usize = 512;
const WORLDS: [&str; 6] = ["w0", "w1", "w2", "w3", "w4", "w5"];

#[test]
fn calls_to_silent_services_leave_files_for_the_log_and_for_other_calls() {
    let silent = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = (silent.each_ref()).map(|it| format!("http://{}", it.local_addr().unwrap()));
    let shop = Shop::open().unwrap();
    let allowed = format!("--allow-http={},{}", urls.join(","), shop.url);
    let mut stage = Stage::of_size(1, "caravan", &WORLDS, &["--", &allowed]);
    stage.restart_by_shell(0, &format!("ulimit -n {FILES}"));
    stage.wait_until_ready(0);
    let descriptors = format!("/proc/{}/fd", stage.pid(0).unwrap());

    for _ in WORLDS {
        stage.worlds.rotate_left(1);
        set_secret(&stage, "shop", "hush");
        for url in urls.iter().cycle().take(128) {
            stage.run("buy", json!({ "url": url }));
            let open = fs::read_dir(&descriptors).unwrap().count();
            assert!(open < FILES * 3 / 4, "the node has {open} files open");
        }
    }

    drop(silent);
    stage.run("buy", json!({"url": shop.url}));
    wait_until("the shop to be called", || !shop.orders().is_empty());
}
