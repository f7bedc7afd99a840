//! A connection's messages. `pgwire` reads and writes them, and the bounds are ours.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::BytesMut;
use pgwire::messages::response::{CommandComplete, ErrorResponse, SslResponse};
use pgwire::messages::{
    DecodeContext, PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend,
    ProtocolVersion, SslNegotiationMetaMessage,
};
use reprise_types::{Error, ErrorCode};
use rustls::ServerConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::either::Either;

use crate::front::http::stream::{self, Stream};
use crate::limits::{
    MAX_POSTGRES_MESSAGE_BYTES, POSTGRES_IDLE_TIMEOUT, POSTGRES_WRITE_TIMEOUT, READ_BYTES,
};

pub(super) struct Wire {
    stream: Stream,
    context: DecodeContext,
    heard: BytesMut,
    to_say: BytesMut,
    /// For each write that has yet to be acknowledged, what is to be said after that.
    held: Vec<BytesMut>,
    held_bytes: usize,
    /// What was wrong with the latest message, though `pgwire` took it.
    flaw: Option<Error>,
}

impl Wire {
    pub(super) fn new(stream: TcpStream) -> Self {
        Self {
            stream: Either::Left(stream),
            context: DecodeContext::new(ProtocolVersion::PROTOCOL3_0),
            heard: BytesMut::new(),
            to_say: BytesMut::new(),
            held: Vec::new(),
            held_bytes: 0,
            flaw: None,
        }
    }

    /// Agrees to a request for TLS.
    pub(super) async fn secure(mut self, config: &Arc<ServerConfig>) -> io::Result<Self> {
        self.say(Backend::SslResponse(SslResponse::Accept));
        self.flush().await?;
        // What came in the clear behind the request would pass for having come inside.
        let (Either::Left(plain), true) = (self.stream, self.heard.is_empty()) else {
            return Err(ErrorKind::InvalidData.into());
        };
        let stream = stream::secure(plain, config).await?;
        Ok(Self { stream, ..self })
    }

    /// Sends what has been said before it waits.
    pub(super) async fn hear(&mut self) -> io::Result<Frontend> {
        loop {
            self.flush_if_full().await?;
            self.flaw = flaw_in(&self.heard).filter(|_| !self.context.awaiting_frontend_startup);
            let decoded = Frontend::decode(&mut self.heard, &self.context);
            if let Some(message) = decoded.map_err(io::Error::other)? {
                self.follow(&message);
                return Ok(message);
            }
            if self.heard.len() >= MAX_POSTGRES_MESSAGE_BYTES {
                let advice = format!("a message has at most {MAX_POSTGRES_MESSAGE_BYTES} bytes");
                self.say_error("FATAL", &ErrorCode::TooLarge.because(advice));
                return self.flush().await.and(Err(ErrorKind::InvalidData.into()));
            }

            self.flush().await?;
            let room = MAX_POSTGRES_MESSAGE_BYTES - self.heard.len();
            let mut stream = (&mut self.stream).take(room as u64);
            if timeout(POSTGRES_IDLE_TIMEOUT, stream.read_buf(&mut self.heard)).await?? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
    }

    /// Fails unless the SQL of the latest message, if it had any, is all that the client sent.
    pub(super) fn check_text(&self) -> Result<(), Error> {
        self.flaw.clone().map_or(Ok(()), Err)
    }

    /// The first messages of a connection do not say what kind they are.
    fn follow(&mut self, message: &Frontend) {
        match message {
            Frontend::SslNegotiation(SslNegotiationMetaMessage::None) => {
                self.context.awaiting_frontend_ssl = false;
            }
            Frontend::Startup(_) => self.context.awaiting_frontend_startup = false,
            _ => {}
        }
    }

    pub(super) fn say(&mut self, message: Backend) {
        let out = self.held.last_mut().unwrap_or(&mut self.to_say);
        let before = out.len();
        message
            .encode(out)
            .expect("our limits are within the protocol's");
        let bytes = out.len() - before;
        if !self.held.is_empty() {
            self.held_bytes += bytes;
        }
    }

    /// Leaves a gap for the acknowledgement of a write. Whatever is said from now on waits for it.
    pub(super) fn hold(&mut self) {
        self.held.push(BytesMut::new());
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Fills each gap with its acknowledgements. What follows a gap that gets none is never said.
    pub(super) fn release(&mut self, tags: Vec<Vec<String>>) {
        self.held_bytes = 0;
        for (tags, after) in tags.into_iter().zip(std::mem::take(&mut self.held)) {
            for tag in tags {
                self.say(Backend::CommandComplete(CommandComplete::new(tag)));
            }
            self.to_say.extend_from_slice(&after);
        }
    }

    pub(super) fn say_error(&mut self, severity: &str, error: &Error) {
        // A client's own text may be quoted in it, and a zero would end the field.
        let message = format!("{:.2000}", error.to_string().replace('\0', " "));
        let fields = [b'S', b'V', b'C', b'M'].into_iter();
        let fields =
            fields.zip([severity, severity, state(error.code), &message].map(str::to_owned));
        self.say(Backend::ErrorResponse(ErrorResponse::new(fields.collect())));
    }

    /// Drivers know this error by its state and its routine. They prepare the statement again, and most then repeat it.
    pub(super) fn say_statement_is_stale(&mut self, reason: &str) {
        let message =
            format!("cached plan must not change result type: {reason}; prepare it again");
        let fields = [b'S', b'V', b'C', b'M', b'R'].into_iter();
        let values = ["ERROR", "ERROR", "0A000", &message, "RevalidateCachedQuery"];
        let fields = fields.zip(values.map(str::to_owned));
        self.say(Backend::ErrorResponse(ErrorResponse::new(fields.collect())));
    }

    pub(super) async fn flush_if_full(&mut self) -> io::Result<()> {
        match self.to_say.len() >= READ_BYTES {
            true => self.flush().await,
            false => Ok(()),
        }
    }

    pub(super) async fn flush(&mut self) -> io::Result<()> {
        let write = async {
            self.stream.write_all_buf(&mut self.to_say).await?;
            self.stream.flush().await
        };
        timeout(POSTGRES_WRITE_TIMEOUT, write).await?
    }
}

/// Looks at the first message, if it is a whole `Query` or `Parse`. `pgwire` ends its SQL at the first NUL, and puts
/// another character in place of bytes that are not UTF-8. Either would make a different statement.
fn flaw_in(messages: &[u8]) -> Option<Error> {
    let (&[kind @ (b'Q' | b'P'), length @ ..], rest) = messages.split_first_chunk::<5>()? else {
        return None;
    };
    let body = rest.get(..(u32::from_be_bytes(length) as usize).checked_sub(length.len())?)?;
    let strings = if kind == b'Q' { 1 } else { 2 };
    let mut parts = body.splitn(strings + 1, |&it| it == 0);
    if !parts
        .by_ref()
        .take(strings)
        .all(|it| str::from_utf8(it).is_ok())
    {
        return Some(
            ErrorCode::BadQuery.because("that SQL is not UTF-8, which is the only encoding"),
        );
    }
    let is_all_read = match (kind, parts.next()) {
        (b'Q', Some([])) => true,
        (b'P', Some(&[high, low, ref types @ ..])) => {
            types.len() == size_of::<u32>() * usize::from(u16::from_be_bytes([high, low]))
        }
        _ => false,
    };
    (!is_all_read).then(|| {
        ErrorCode::Malformed.because("invalid message format: SQL cannot have a NUL in it")
    })
}

/// The nearest SQLSTATE. Each but the last says that nothing was changed.
fn state(code: ErrorCode) -> &'static str {
    match code {
        ErrorCode::Unauthenticated => "28P01",
        ErrorCode::Forbidden => "42501",
        ErrorCode::UnknownWorld => "3D000",
        ErrorCode::BadQuery => "42000",
        ErrorCode::BadArguments => "22023",
        ErrorCode::TooLarge | ErrorCode::QueryTooCostly => "54000",
        ErrorCode::Throttled | ErrorCode::Overloaded => "53000",
        ErrorCode::Malformed => "08P01",
        ErrorCode::OutdatedClient => "42804",
        ErrorCode::Elsewhere => "08004",
        ErrorCode::Unavailable
        | ErrorCode::DiskFull
        | ErrorCode::ReducerFailed
        | ErrorCode::NonceRequired => "57P03",
        // This is `transaction_resolution_unknown`, which claims nothing.
        _ => "08007",
    }
}
