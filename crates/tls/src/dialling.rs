//! Connecting to a name that has several addresses, some of which may swallow every packet.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Address;

/// How long an address has to itself before the next is tried beside it, as in RFC 8305.
const HEAD_START: Duration = Duration::from_millis(250);

impl Address {
    /// Opens a TCP stream to whichever of the host's addresses answers first.
    pub async fn dial(&self) -> io::Result<TcpStream> {
        first_to_answer(lookup_host(&self.host_and_port).await?.collect()).await
    }
}

async fn first_to_answer(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut problem = io::Error::other("the name has no address");
    loop {
        if let Some(address) = untried.next() {
            attempts.spawn(TcpStream::connect(address));
        }
        let ended = match untried.len() {
            0 => Ok(attempts.join_next().await),
            _ => timeout(HEAD_START, attempts.join_next()).await,
        };
        match ended {
            Ok(Some(ended)) => match ended? {
                Ok(stream) => return Ok(stream),
                Err(error) => problem = error,
            },
            Ok(None) => return Err(problem),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[test]
    fn an_address_that_never_answers_does_not_keep_the_next_from_being_tried() {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        runtime.unwrap().block_on(async {
            // A listener whose queue is full drops what comes, as a machine that is off does.
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            let full = socket.listen(1).unwrap();
            let (dead, mut queued) = (full.local_addr().unwrap(), Vec::new());
            while let Ok(stream) = timeout(HEAD_START, TcpStream::connect(dead)).await {
                queued.push(stream.unwrap());
            }
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let live = listener.local_addr().unwrap();

            let stream = timeout(Duration::from_secs(60), first_to_answer(vec![dead, live])).await;

            assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), live);
        });
    }
}
