//! A cluster behind nginx, under a path of one public name.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::{Child, Command};

use reprise_client::{Config, Match};
use serde_json::json;

use crate::rig::{Newcomer, Player, Stage, wait_until};

const WORLD: &str = "mischief";

/// A process that ends with its test.
pub(crate) struct Running(pub Child);

pub(crate) struct Nginx {
    _process: Running,
    pub(crate) url: String,
    folder: tempfile::TempDir,
}

impl Nginx {
    /// It has the settings that the manual gives.
    fn before(node: &str) -> Self {
        Self::passing(node, "$http_upgrade")
    }

    /// The same, with what it sends as the `Upgrade` header.
    pub(crate) fn passing(node: &str, upgrade: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let address = reprise_harness::free_address().unwrap();
        let settings = format!(
            "daemon off; master_process off; pid pid; events {{}}
            http {{
                access_log access.log;
                client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
                uwsgi_temp_path uwsgi; scgi_temp_path scgi;
                server {{
                    listen {address};
                    location /db/ {{
                        proxy_pass {node}/;
                        proxy_http_version 1.1;
                        proxy_set_header Upgrade \"{upgrade}\";
                        proxy_set_header Connection $http_connection;
                        proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;
                        client_max_body_size 0;
                    }}
                }}
            }}"
        );
        fs::write(folder.path().join("nginx.conf"), settings).unwrap();
        let mut command = Command::new("/usr/sbin/nginx");
        command
            .args(["-e", "stderr", "-c", "nginx.conf", "-p"])
            .arg(folder.path());
        let nginx = Self {
            _process: Running(command.spawn().unwrap()),
            url: format!("http://{address}/db"),
            folder,
        };
        wait_until("nginx to listen", || TcpStream::connect(address).is_ok());
        nginx
    }

    /// It logs a WebSocket when that closes.
    fn closed_sockets(&self) -> usize {
        let log = fs::read_to_string(self.folder.path().join("access.log"));
        log.unwrap().matches("\" 101 ").count()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn callers_and_players_are_served_through_a_proxy_whose_only_node_lacks_their_world() {
    let mut stage = Stage::with(WORLD);
    let node = Newcomer::reader(&stage);
    let nginx = Nginx::before(node.url());
    let public = stage.at(vec![nginx.url.clone()]);

    let bump = |_| public.call(0, WORLD, "bump", &json!({"name": "own"}), Some("first"));
    assert_eq!(stage.insist([0], bump).success().unwrap()["value"], 1);
    let stranger = public.http(
        0,
        "POST",
        "worlds/mischief/sql",
        "wrong",
        b"SELECT * FROM tally",
    );
    assert_eq!(stranger.unwrap().status, 401);
    // A webhook has no token, and it is the world that turns this one away.
    let webhook = public.http(0, "POST", "worlds/mischief/webhooks/bump", "", b"{}");
    let direct = stage.http(0, "POST", "worlds/mischief/webhooks/bump", "", b"{}");
    assert_eq!(webhook.unwrap().body, direct.unwrap().body);
    stage.order(&format!("outbox show -w mischief --url {}", nginx.url));
    let order = format!("call bump name=own -w mischief --url {}", nginx.url);
    assert_eq!(stage.order(&order)["value"], 2);

    // One of the three has the player, who comes back by the public name and by no node's own.
    let player = Player::connect(&Config::new([&nginx.url]), WORLD);
    for voter in 0..3 {
        stage.kill(voter).unwrap();
        assert_eq!(
            player.run::<u64>("bump", &("own".to_owned(),)),
            3 + voter as u64
        );
        stage.restart(voter).unwrap();
        stage.wait_to_serve(voter);
    }
    crate::rig::finish(player.client.close());
    wait_until("two sockets to have gone through nginx", || {
        nginx.closed_sockets() >= 2
    });
}

#[test]
fn a_match_is_made_through_a_proxy_and_is_entered_there() {
    let stage = Stage::with(WORLD);
    stage.order("world template mischief");
    let nginx = Nginx::before(&stage.urls[0]);
    let config = Config::new([&nginx.url]).token(&stage.token);

    let made = crate::rig::finish(Match::create(&config, WORLD, "one"));

    let Match { world, nodes } = made.unwrap();
    assert_eq!(
        (&world[..], &nodes[..]),
        ("mischief--one", &config.nodes[..])
    );
    Player::connect(&Config::new(nodes), &world);
}

/// A busy directory's log comes to such a node in batches.
#[test]
fn a_call_to_a_new_match_is_passed_on_by_a_node_that_has_yet_to_hear_of_it() {
    let stage = Stage::with(WORLD);
    stage.order("world template mischief");
    let node = Newcomer::reader(&stage);
    let public = stage.at(vec![node.url().to_owned()]);
    let config = Config::new(&stage.urls).token(&stage.token);

    for key in 0..12 {
        let made = crate::rig::finish(Match::create(&config, WORLD, &key.to_string()));
        let (world, own) = (made.unwrap().world, json!({"name": "own"}));
        let bump = |_| public.call(0, &world, "bump", &own, Some("first"));

        assert_eq!(stage.insist([0], bump).success().unwrap()["value"], 1);
    }
}

#[test]
fn a_page_may_send_the_headers_that_its_libraries_add() {
    let stage = Stage::alone(WORLD);
    let mut socket = TcpStream::connect(stage.urls[0].trim_start_matches("http://")).unwrap();
    let preflight =
        "OPTIONS /v1/worlds/mischief/call/bump HTTP/1.1\r\nHost: node\r\nConnection: close";
    write!(
        socket,
        "{preflight}\r\nOrigin: https://game.example\r\n\r\n"
    )
    .unwrap();

    let answer = std::io::read_to_string(socket).unwrap().to_lowercase();
    let allowed = answer
        .lines()
        .find(|it| it.starts_with("access-control-allow-headers"));
    for header in ["authorization", "content-type", "traceparent"] {
        assert!(allowed.unwrap().contains(header), "{answer}");
    }
}

#[test]
fn head_is_answered_as_get_is_without_the_body() {
    let stage = Stage::alone(WORLD);
    for path in [
        "v1/health",
        "v1/alive",
        "console/",
        "metrics",
        "v1/worlds/mischief/status",
    ] {
        let mut socket = TcpStream::connect(stage.urls[0].trim_start_matches("http://")).unwrap();
        let headers = format!(
            "Host: node\r\nConnection: close\r\nAuthorization: Bearer {}",
            stage.token
        );
        write!(socket, "HEAD /{path} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();

        let answer = std::io::read_to_string(socket).unwrap();
        assert!(
            answer.starts_with("HTTP/1.1 200") && answer.ends_with("\r\n\r\n"),
            "{path}: {answer}"
        );
    }
}
