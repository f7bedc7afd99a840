//! A mock payment service on loopback, which takes every order and remembers it by its idempotency key.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

use anyhow::Result;

/// It serves until the process ends.
#[derive(Clone, Debug)]
pub struct Shop {
    /// Where it listens.
    pub url: String,
    books: Arc<Mutex<Books>>,
}

/// What has come under one key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Order {
    /// The `Authorization` header of the last attempt.
    pub authorization: String,
    /// The body of each attempt.
    pub bodies: Vec<String>,
}

#[derive(Debug, Default)]
struct Books {
    orders: BTreeMap<String, Order>,
    is_failing: bool,
}

impl Shop {
    /// Listens on a free port.
    pub fn open() -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let shop = Self {
            url: format!("http://{}", listener.local_addr()?),
            books: Arc::default(),
        };
        let keeper = shop.clone();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let keeper = keeper.clone();
                thread::spawn(move || keeper.serve(BufReader::new(stream)));
            }
        });
        Ok(shop)
    }

    /// The orders so far.
    pub fn orders(&self) -> Vec<Order> {
        self.books().orders.values().cloned().collect()
    }

    /// Whether it answers 503, after taking an order.
    pub fn set_failing(&self, is_failing: bool) {
        self.books().is_failing = is_failing;
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.books.lock().expect("nothing panics with the books")
    }

    fn serve(&self, mut stream: BufReader<TcpStream>) -> Result<()> {
        while !stream.fill_buf()?.is_empty() {
            let head = stream
                .by_ref()
                .lines()
                .map_while(Result::ok)
                .take_while(|it| !it.is_empty());
            let head = Vec::from_iter(head);
            let header = |name| {
                head.iter()
                    .find_map(|it| it.strip_prefix(name))
                    .unwrap_or_default()
            };
            let mut body = vec![0; header("content-length: ").parse()?];
            stream.read_exact(&mut body)?;

            let mut books = self.books();
            let order = books
                .orders
                .entry(header("idempotency-key: ").into())
                .or_default();
            order.authorization = header("authorization: ").into();
            order.bodies.push(String::from_utf8_lossy(&body).into());
            let status = if books.is_failing {
                "503 Busy"
            } else {
                "200 OK"
            };
            drop(books);
            stream.get_mut().write_all(
                format!("HTTP/1.1 {status}\r\ncontent-length: 4\r\n\r\nsold").as_bytes(),
            )?;
        }
        Ok(())
    }
}
