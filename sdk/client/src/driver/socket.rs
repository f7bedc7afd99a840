//! One WebSocket, on a task of its own, so that a node that stops reading holds up nothing else.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use reprise_tls::{Address, Trust, is_distrust};
use reprise_types::protocol::NEWEST_MINOR;
use reprise_types::{Bytes, Error, ErrorCode};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Message};

use crate::LinkId;

/// How long a closed socket may go on sending.
const LINGER: Duration = Duration::from_secs(1);
/// The library clears this much before each read.
const READ_BUFFER_BYTES: usize = 8 << 10;
/// A whole view arrives as one frame.
const MAX_FRAME_BYTES: usize = 256 << 20;

type Outgoing = mpsc::UnboundedReceiver<Vec<u8>>;

pub(super) enum News {
    Opened,
    Frame(Bytes),
    Closed,
    /// Why the socket could not be opened. `Closed` follows.
    Unopened(String),
    /// No one who is trusted vouches for the node. `Closed` follows.
    Distrusted(Error),
}

pub(super) struct Socket {
    frames: mpsc::UnboundedSender<Vec<u8>>,
    has_read: Arc<AtomicBool>,
    /// Dropping this starts the time that the task has left.
    _in_use: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

impl Socket {
    pub(super) fn open(
        link: LinkId,
        url: &str,
        world: &str,
        trust: &Trust,
        news: mpsc::Sender<(LinkId, News)>,
    ) -> Self {
        let (frames, outgoing) = mpsc::unbounded_channel();
        let (_in_use, released) = oneshot::channel();
        let has_read = Arc::new(AtomicBool::new(false));
        let connection = Connection {
            link,
            url: url.to_owned(),
            trust: trust.clone(),
            world: world.to_owned(),
            has_read: has_read.clone(),
            news,
        };

        let task = tokio::spawn(async move {
            let linger = async {
                drop(released.await);
                tokio::time::sleep(LINGER).await;
            };
            tokio::select! {
                _ = connection.run(outgoing) => connection.tell(News::Closed).await,
                () = linger => {}
            }
        });
        Self {
            frames,
            has_read,
            _in_use,
            task,
        }
    }

    /// If the socket has failed, the news of that is on its way.
    pub(super) fn send(&self, frame: Vec<u8>) {
        drop(self.frames.send(frame));
    }

    /// Whether any byte has come since this was last asked.
    pub(super) fn take_progress(&self) -> bool {
        self.has_read.swap(false, Ordering::Relaxed)
    }

    pub(super) fn close(self) -> JoinHandle<()> {
        self.task
    }
}

/// Fails unless this is a URL that a socket can be opened to.
pub(super) fn check(url: &str) -> Result<(), Error> {
    let advice = || format!("`{url}` is not a node's URL, such as http://127.0.0.1:7001");
    (Address::parse(url).map(drop)).ok_or_else(|| ErrorCode::Malformed.because(advice()))
}

struct Connection {
    link: LinkId,
    url: String,
    trust: Trust,
    world: String,
    has_read: Arc<AtomicBool>,
    news: mpsc::Sender<(LinkId, News)>,
}

impl Connection {
    async fn run(&self, outgoing: Outgoing) -> tungstenite::Result<()> {
        let address = Address::parse(&self.url).ok_or(io::Error::other("it is not a URL"))?;
        let stream = match address.dial().await {
            Ok(stream) => stream,
            Err(error) => return self.give_up(error).await,
        };
        stream.set_nodelay(true)?;
        let stream = Watched(stream, self.has_read.clone());

        let url = format!(
            "ws://{}{}/v1/worlds/{}/connect?minor={NEWEST_MINOR}",
            address.host_and_port, address.path, self.world
        );
        let Some(name) = address.tls_name else {
            return self.converse(url, stream, outgoing).await;
        };
        let connector = TlsConnector::from(self.trust.for_sockets());
        match connector.connect(name, stream).await {
            Ok(stream) => self.converse(url, stream, outgoing).await,
            Err(error) if is_distrust(&error) => {
                let reason = format!("cannot trust {}: {error}", self.url);
                self.tell(News::Distrusted(ErrorCode::Unauthenticated.because(reason)))
                    .await;
                Ok(())
            }
            Err(error) => self.give_up(error).await,
        }
    }

    async fn converse(
        &self,
        url: String,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        mut outgoing: Outgoing,
    ) -> tungstenite::Result<()> {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .max_frame_size(Some(MAX_FRAME_BYTES))
            .max_message_size(Some(MAX_FRAME_BYTES));
        let connecting = tokio_tungstenite::client_async_with_config(url, stream, Some(config));
        let (mut sink, mut source) = match connecting.await {
            Ok((socket, _)) => socket.split(),
            Err(tungstenite::Error::Http(answer)) => {
                let status = answer.status();
                return self
                    .give_up(format!(
                        "it answered {status}; a proxy must pass on the Upgrade header"
                    ))
                    .await;
            }
            Err(error) => return self.give_up(error).await,
        };
        self.tell(News::Opened).await;

        // A failed write does not end the reading: the node's last words may say why.
        let write = async {
            while let Some(frame) = outgoing.recv().await {
                sink.send(Message::binary(frame)).await?;
            }
            sink.close().await
        };
        let read = async {
            while let Some(Ok(message)) = source.next().await {
                if let Message::Binary(frame) = message {
                    self.tell(News::Frame(frame)).await;
                }
            }
            self.tell(News::Closed).await;
        };
        tokio::join!(write, read).0
    }

    async fn give_up(&self, problem: impl std::fmt::Display) -> tungstenite::Result<()> {
        let reason = format!("no WebSocket could be opened to {}: {problem}", self.url);
        self.tell(News::Unopened(reason)).await;
        Ok(())
    }

    /// The client may have gone.
    async fn tell(&self, news: News) {
        drop(self.news.send((self.link, news)).await);
    }
}

/// A stream that raises a flag whenever a read succeeds, since frames only show once they are whole.
struct Watched(TcpStream, Arc<AtomicBool>);

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.0).poll_read(context, buffer);
        if result.is_ready() {
            self.1.store(true, Ordering::Relaxed);
        }
        result
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
