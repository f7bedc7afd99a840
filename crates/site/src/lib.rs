//! Serves a game's page on loopback, and tells it where its world is.

use std::convert::Infallible;
use std::future::ready;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, anyhow};
use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::runtime::{self, Runtime};

/// Holds the options for `World.connect`. In production it is a file like any other.
const WORLD_PATH: &str = "world.json";
/// How long to wait after a connection could not be accepted, as when no file can be opened.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// A port that is held for a page.
pub struct Site {
    listener: TcpListener,
    address: SocketAddr,
    runtime: Runtime,
}

impl Site {
    /// With 0, it takes any free port.
    pub fn listen(port: u16) -> Result<Self> {
        let taken =
            |error| anyhow!("cannot serve on port {port}: {error}; choose another with --port");
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map_err(taken)?;
        listener.set_nonblocking(true)?;
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let _entered = runtime.enter();
        Ok(Self {
            address: listener.local_addr()?,
            listener: TcpListener::from_std(listener)?,
            runtime,
        })
    }

    /// Serves `folder` until the process ends, and returns its URL.
    pub fn serve(self, folder: PathBuf, nodes: &[String], world: &str) -> String {
        let world = json!({"nodes": nodes, "world": world}).to_string();
        let page = Arc::new(Page { folder, world });
        thread::spawn(move || self.runtime.block_on(accept(self.listener, page)));
        format!("http://{}", self.address)
    }
}

async fn accept(listener: TcpListener, page: Arc<Page>) {
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        let page = page.clone();
        let service = service_fn(move |request: Request<Incoming>| {
            ready(Ok::<_, Infallible>(page.answer(request.uri().path())))
        });
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    }
}

struct Page {
    folder: PathBuf,
    /// The text of [`WORLD_PATH`].
    world: String,
}

impl Page {
    fn answer(&self, path: &str) -> Response<Full<Bytes>> {
        let path = percent_encoding::percent_decode_str(path).decode_utf8_lossy();
        let path = path.trim_matches('/');
        let mut file = self.folder.join(path);
        if file.is_dir() {
            file.push("index.html");
        }
        let body = match path {
            WORLD_PATH => Some(self.world.clone().into()),
            // On Windows these could lead out of the folder.
            _ if path.contains(['\\', ':']) => None,
            _ if path.split('/').any(|step| step.starts_with('.')) => None,
            _ => fs::read(&file).ok(),
        };

        let kind = mime_guess::from_path(&file).first_or_octet_stream();
        let (status, kind, body) = match body {
            Some(body) => (StatusCode::OK, kind.as_ref(), body),
            None => (
                StatusCode::NOT_FOUND,
                "text/plain",
                "there is no such file".into(),
            ),
        };
        Response::builder()
            .status(status)
            .header(CONTENT_TYPE, kind)
            .header(CACHE_CONTROL, "no-store")
            .body(body.into())
            .expect("a media type is a valid header")
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use super::*;

    fn get(url: &str, path: &str) -> String {
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        write!(stream, "GET {path} HTTP/1.1\r\nConnection: close\r\n\r\n").unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    #[test]
    fn it_serves_the_page_and_its_world_and_nothing_hidden_or_outside() {
        let home = tempfile::tempdir().unwrap();
        let web = home.path().join("web");
        fs::create_dir(&web).unwrap();
        for file in ["web/index.html", "web/größe 1.txt", "web/.env", "outside"] {
            fs::write(home.path().join(file), file).unwrap();
        }
        let url = (Site::listen(0).unwrap()).serve(web, &["http://a".into()], "meadow");
        let _silent = TcpStream::connect(url.trim_start_matches("http://")).unwrap();

        let page = get(&url, "/?tab=2");
        assert!(page.contains("content-type: text/html") && page.contains("no-store"));
        assert!(page.ends_with("web/index.html"));
        assert!(get(&url, "/world.json").ends_with(r#"{"nodes":["http://a"],"world":"meadow"}"#));
        assert!(get(&url, "/gr%C3%B6%C3%9Fe%201.txt").ends_with("web/größe 1.txt"));
        for path in ["/.env", "/../outside", "/%2e%2e%2Foutside", "/missing.js"] {
            assert!(get(&url, path).starts_with("HTTP/1.1 404"), "{path}");
        }
    }
}
