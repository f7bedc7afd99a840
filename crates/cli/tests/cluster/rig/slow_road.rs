//! Requests that are held up on their way to a node.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::thread;

use rustix::process::{Pid, Signal, kill_process};

use super::find;

/// Runs a command against the node at `url`, until it sends a request whose first line has `words`.
/// Then the command is killed, and the request is returned in place of being delivered.
pub(crate) fn held_request(command: &mut Command, url: &str, words: &str) -> Vec<u8> {
    let listener = divert(command);
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    let held = loop {
        let near = find("the command's next request", || accept(&listener));
        let Some((first_line, request)) = read_request(&near) else {
            continue;
        };
        if first_line.contains(words) {
            break (request, near);
        }
        pass_on(url, &request, near);
    };
    child.kill().unwrap();
    child.wait().unwrap();
    held.0
}

/// As [`held_request`], but the command gets Ctrl-C there. Returns the first lines of what it sends before it ends.
pub(crate) fn interrupted_request(command: &mut Command, url: &str, words: &str) -> Vec<String> {
    let listener = divert(command);
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    let (pid, mut held, mut later) = (Pid::from_child(&child), Vec::new(), Vec::new());
    let mut next = || {
        let has_ended = child.try_wait().unwrap().is_some();
        accept(&listener).map(Some).or(has_ended.then_some(None))
    };
    while let Some(near) = find("the command's next request", &mut next) {
        match read_request(&near) {
            Some((first_line, _)) if first_line.contains(words) => {
                if held.is_empty() {
                    kill_process(pid, Signal::INT).unwrap();
                }
                held.push(near);
            }
            Some((first_line, request)) => {
                later.extend((!held.is_empty()).then_some(first_line));
                pass_on(url, &request, near);
            }
            None => {}
        }
    }
    assert!(!child.wait().unwrap().success() && !held.is_empty());
    later
}

pub(crate) fn send_raw(url: &str, request: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    stream.write_all(request).unwrap();
    stream
}

pub(crate) fn read_status(mut stream: &TcpStream) -> io::Result<u16> {
    let mut start = *b"HTTP/1.1 200";
    stream.read_exact(&mut start)?;
    Ok(String::from_utf8_lossy(&start[9..]).parse().unwrap())
}

/// On a busy machine, a command may give a connection up before it has used it.
fn read_request(stream: &TcpStream) -> Option<(String, Vec<u8>)> {
    let (mut reader, mut head) = (BufReader::new(stream), String::new());
    while !head.ends_with("\r\n\r\n") {
        reader.read_line(&mut head).ok().filter(|&it| it > 0)?;
    }
    let lower = head.to_lowercase();
    let length = (lower.lines()).find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    let mut request = head.clone().into_bytes();
    let mut body = reader.take(length.unwrap_or(0));
    body.read_to_end(&mut request).unwrap();
    Some((head.lines().next()?.to_owned(), request))
}

/// Runs a command to its end. The first request that has `words` sets off `meanwhile`, and all such wait for it.
/// Others pass, since the command gives up on a node that does not say that it is alive.
pub(crate) fn delayed_request(
    command: &mut Command,
    url: &str,
    words: &str,
    meanwhile: impl FnOnce() + Send,
) -> Result<String, String> {
    let (listener, meanwhile) = (divert(command), &std::sync::Mutex::new(Some(meanwhile)));
    let said = thread::scope(|scope| {
        let run = scope.spawn(|| super::output(command));
        let next = || {
            accept(&listener)
                .map(Some)
                .or(run.is_finished().then_some(None))
        };
        while let Some(near) = find("the command's next request", next) {
            let Some((first_line, request)) = read_request(&near) else {
                continue;
            };
            if !first_line.contains(words) {
                pass_on(url, &request, near);
                continue;
            }
            scope.spawn(move || {
                if let Some(meanwhile) = meanwhile.lock().unwrap().take() {
                    meanwhile();
                }
                pass_on(url, &request, near);
            });
        }
        run.join().unwrap()
    });
    let has_run = meanwhile.lock().unwrap().is_none();
    assert!(has_run, "no request had `{words}`: {said:?}");
    said
}

fn divert(command: &mut Command) -> TcpListener {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    command.env(
        "REPRISE_URL",
        format!("http://{}", listener.local_addr().unwrap()),
    );
    listener
}

fn accept(listener: &TcpListener) -> Option<TcpStream> {
    let (near, _) = listener.accept().ok()?;
    near.set_nonblocking(false).unwrap();
    Some(near)
}

fn pass_on(url: &str, request: &[u8], mut near: TcpStream) {
    let mut far = send_raw(url, request);
    thread::spawn(move || io::copy(&mut far, &mut near));
}
