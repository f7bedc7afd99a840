//! Serves a game's page on loopback, and tells it where its world is.

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Result, anyhow};
use serde_json::json;
use tiny_http::{Header, Response, Server};

/// Holds the options for `World.connect`. In production it is a file like any other.
const WORLD_PATH: &str = "world.json";

/// A port that is held for a page.
pub struct Site(Server);

impl Site {
    /// With 0, it takes any free port.
    pub fn listen(port: u16) -> Result<Self> {
        let server = Server::http((Ipv4Addr::LOCALHOST, port));
        let taken =
            |error| anyhow!("cannot serve on port {port}: {error}; choose another with --port");
        Ok(Self(server.map_err(taken)?))
    }

    /// Serves `folder` until the process ends, and returns its URL.
    pub fn serve(self, folder: PathBuf, nodes: &[String], world: &str) -> String {
        let url = format!("http://{}", self.0.server_addr());
        let world = json!({"nodes": nodes, "world": world}).to_string();
        thread::spawn(move || {
            for request in self.0.incoming_requests() {
                let response = answer(request.url(), &folder, &world);
                _ = request.respond(response.with_header(header("Cache-Control", "no-store")));
            }
        });
        url
    }
}

fn answer(url: &str, folder: &Path, world: &str) -> Response<std::io::Cursor<Vec<u8>>> {
    let path = url.split('?').next().unwrap_or_default().trim_matches('/');
    let mut file = folder.join(path);
    if file.is_dir() {
        file.push("index.html");
    }
    let body = match path {
        WORLD_PATH => Some(world.into()),
        _ if path.split('/').any(|step| step.starts_with('.')) => None,
        _ => fs::read(&file).ok(),
    };
    let kind = mime_guess::from_path(&file).first_or_octet_stream();
    match body {
        Some(body) => Response::from_data(body).with_header(header("Content-Type", kind.as_ref())),
        None => Response::from_string("there is no such file").with_status_code(404),
    }
}

fn header(name: &str, value: &str) -> Header {
    Header::from_bytes(name, value).expect("both are ASCII")
}
