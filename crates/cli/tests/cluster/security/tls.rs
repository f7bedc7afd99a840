//! A cluster that speaks TLS, and a node that is asked to face a network without.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use mischief::people::Shout;
use reprise_client::{Config, RowChange};
use reprise_tls::{Address, Authority, CertificateFolder};
use tempfile::TempDir;

use super::refusal;
use crate::rig::{Crowd, Player, Stage, assert_says, output, wait_until};

#[test]
fn a_crowd_plays_over_tls_through_a_failover_and_a_rebuild() {
    let mut stage = Stage::secure("mischief");
    let crowd = Crowd::gather(&stage);

    let leader = stage.leader();
    stage.kill(leader).unwrap();
    crowd.make_progress();
    stage.wipe(leader).unwrap();
    stage.restart(leader).unwrap();
    stage.wait_to_serve(leader);
    crowd.make_progress();
    crowd.disperse().assert_kept(&stage);
}

#[test]
fn messages_of_many_records_reach_a_reader_who_was_held_up() {
    let stage = Stage::secure("mischief");
    let [crier, listener] = [0, 1].map(|node| Player::starting_at(&stage, node));
    listener.watch(&["SELECT * FROM shout"]);
    let heard = listener.record::<Shout>("shout");

    let hold = listener.hold();
    let shouts = ('a'..='z').map(|letter| Shout {
        from: crier.identity,
        text: letter.to_string().repeat(40_000),
    });
    (shouts.clone()).for_each(|shout| crier.run("shout", &(shout.text,)));
    drop(hold);

    listener.catch_up();
    assert!(heard.so_far() == shouts.map(RowChange::Event).collect::<Vec<_>>());
}

#[test]
fn a_client_gives_no_token_to_a_node_that_it_cannot_trust_and_none_is_taken_in_the_clear() {
    let stage = Stage::secure("bank");
    let (_folder, other) = another_authority();

    for authority in [None, Some(other.authority())] {
        let mut command = stage.command();
        command.env_remove("REPRISE_AUTHORITY");
        command.envs(authority.iter().map(|it| ("REPRISE_AUTHORITY", it)));
        assert_says(
            output(command.args(["token", "list"])).unwrap_err(),
            "cannot trust",
        );

        let config = Config {
            authority,
            ..stage.guest_at(0)
        };
        assert_says(refusal(&config, "bank"), "cannot trust");
    }

    let address = Address::parse(&stage.urls[0]).unwrap().host_and_port;
    let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), Vec::new());
    stream
        .write_all(b"GET /v1/health HTTP/1.1\r\n\r\n")
        .unwrap();
    _ = stream.read_to_end(&mut answer);
    assert!(!answer.starts_with(b"HTTP"));
}

#[test]
fn a_node_that_has_stolen_the_secret_is_still_kept_out_by_its_certificate() {
    let mut stage = Stage::secure("bank");
    let (_folder, other) = another_authority();
    // It trusts the cluster, so only the cluster's own checks stand in its way.
    std::fs::copy(stage.authority.as_ref().unwrap(), other.authority()).unwrap();

    // One is only dialled, and the other only dials.
    for (node, witness) in [(0, 2), (2, 0)] {
        stage.kill(node).unwrap();
        let (own, before) = (stage.node_command(node), stage.log(witness).unwrap().len());
        let arguments = own
            .get_args()
            .filter(|it| !it.to_string_lossy().starts_with("--tls"));
        let mut impostor = Command::new(own.get_program());
        impostor.args(arguments).arg("--tls").arg(&other.0);
        let mut impostor = impostor
            .stderr(std::process::Stdio::null())
            .spawn()
            .unwrap();

        let refused = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            wait_until("the impostor to be refused", || {
                stage.log(witness).unwrap()[before..].contains("invalid peer certificate")
            });
        }));
        impostor.kill().and_then(|()| impostor.wait()).unwrap();
        refused.unwrap();
        stage.restart(node).unwrap();
        stage.settle();
    }
}

fn another_authority() -> (TempDir, CertificateFolder) {
    let folder = TempDir::new().unwrap();
    let certificates = CertificateFolder(folder.path().to_owned());
    let authority = Authority::open(certificates.clone()).unwrap();
    for name in ["a", "c"] {
        authority.certify(name, &["127.0.0.1".to_owned()]).unwrap();
    }
    (folder, certificates)
}

#[test]
fn a_node_will_not_face_a_network_until_it_is_set_up_or_told_plainly() {
    let folder = TempDir::new().unwrap();
    let reprise = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
        output(
            command
                .current_dir(&folder)
                .args(arguments.split_whitespace()),
        )
    };
    reprise("cluster secrets secrets.json").unwrap();
    reprise("cluster certificates tls a=192.0.2.1,a.test").unwrap();

    // No machine has this address, so a node that gets past the check says that it cannot listen.
    let (clients, peers) = ("--listen=192.0.2.1:7001", "--peer-listen=192.0.2.1:7101");
    for (scheme, flags, complaint) in [
        (
            "http",
            clients.to_owned(),
            "clients on 192.0.2.1:7001 without --tls",
        ),
        (
            "http",
            peers.to_owned(),
            "peers on 192.0.2.1:7101 without --tls",
        ),
        ("http", "--listen=0.0.0.0:7001".to_owned(), "without --tls"),
        ("http", "--tls=tls".to_owned(), "must begin with https://"),
        (
            "https",
            format!("{clients} --tls=tls"),
            "without --issuer or --guests",
        ),
        (
            "https",
            format!("{clients} --tls=tls --guests=allow"),
            "cannot listen",
        ),
        (
            "http",
            format!("{clients} {peers} --insecure"),
            "cannot listen",
        ),
    ] {
        let node = "node --name=a --data=a --secrets=secrets.json --no-mark";
        let member = format!("--member=a,{scheme}://a.test:7001,127.0.0.1:7101");
        assert_says(
            reprise(&format!("{node} {member} {flags}")).unwrap_err(),
            complaint,
        );
    }
}
