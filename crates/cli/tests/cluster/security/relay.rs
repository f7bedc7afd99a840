//! A relay in front of a node's public port, which can read and change what clients send.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;

/// Carries each of the port's connections over one that `connect` opens.
pub(super) fn relay(
    port: TcpListener,
    connect: impl Fn() -> Option<TcpStream> + Send + 'static,
    edit: impl Fn(Vec<u8>) -> Vec<u8> + Clone + Send + 'static,
) {
    thread::spawn(move || {
        for mut client in port.incoming().flatten() {
            let Some(mut node) = connect() else { continue };
            let [mut from, mut to] = [&node, &client].map(|it| it.try_clone().unwrap());
            thread::spawn(move || {
                _ = io::copy(&mut from, &mut to);
                _ = to.shutdown(Shutdown::Both);
            });
            let edit = edit.clone();
            thread::spawn(move || {
                let mut buffer = vec![0; 64 << 10];
                while let Ok(length @ 1..) = client.read(&mut buffer)
                    && node.write_all(&edit(buffer[..length].to_vec())).is_ok()
                {}
                _ = node.shutdown(Shutdown::Both);
            });
        }
    });
}
