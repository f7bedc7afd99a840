//! What supervisors and schedulers do to a node.

use std::net::{TcpListener, TcpStream};
use std::process::Command;

use crate::proxies::Running;
use crate::rig::{Crowd, Stage, wait_until};

#[test]
fn a_hangup_does_no_harm() {
    let mut stage = Stage::with("mischief");
    let (primary, crowd) = (stage.leader(), Crowd::gather(&stage));
    let signal = format!("kill -HUP {}", stage.pid(primary).unwrap());
    assert!(
        Command::new("sh")
            .args(["-c", &signal])
            .status()
            .unwrap()
            .success()
    );

    crowd.make_progress();
    assert!(!stage.has_died(primary).unwrap());
    crowd.disperse().assert_kept(&stage);
}

#[test]
fn the_directory_follows_a_node_to_another_peer_address() {
    const D: usize = 3;
    let mut stage = Stage::fleet(4, &[], &[], 3_600_000);
    let address = TcpListener::bind("127.0.0.1:0")
        .unwrap()
        .local_addr()
        .unwrap()
        .to_string();
    stage.terminate(D).unwrap();

    let usual = stage.node_command(D);
    let arguments = usual.get_args().map(|it| {
        it.to_str()
            .unwrap()
            .replace(stage.peer_address(D), &address)
    });
    let moved = Running(
        Command::new(usual.get_program())
            .args(arguments)
            .spawn()
            .unwrap(),
    );
    wait_until("the new address to be listed", || {
        stage.nodes()[D]["peer"] == address
    });
    TcpStream::connect(&address).unwrap();
    drop(moved);
}
