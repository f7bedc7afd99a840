//! A connection's messages. `pgwire` reads and writes them, and the bounds are ours.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::BytesMut;
use pgwire::messages::response::{ErrorResponse, SslResponse};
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
    /// Whether the SQL of the latest message, if it had any, was UTF-8.
    is_text_valid: bool,
}

impl Wire {
    pub(super) fn new(stream: TcpStream) -> Self {
        Self {
            stream: Either::Left(stream),
            context: DecodeContext::new(ProtocolVersion::PROTOCOL3_0),
            heard: BytesMut::new(),
            to_say: BytesMut::new(),
            is_text_valid: true,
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
            self.is_text_valid =
                self.context.awaiting_frontend_startup || has_valid_text(&self.heard);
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

    /// `pgwire` puts another character in place of bytes that are not UTF-8, which would make a different query.
    pub(super) fn check_text(&self) -> Result<(), Error> {
        let advice =
            || ErrorCode::BadQuery.because("that SQL is not UTF-8, which is the only encoding");
        self.is_text_valid.then_some(()).ok_or_else(advice)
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
        let written = message.encode(&mut self.to_say);
        written.expect("our limits are within the protocol's");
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

/// Whether the strings that begin the first message are UTF-8, if it is a `Query` or a `Parse`.
fn has_valid_text(messages: &[u8]) -> bool {
    let (count, body) = match messages {
        [b'Q', _, _, _, _, body @ ..] => (1, body),
        [b'P', _, _, _, _, body @ ..] => (2, body),
        _ => return true,
    };
    (body.split(|&it| it == 0).take(count)).all(|it| str::from_utf8(it).is_ok())
}

/// The nearest SQLSTATE.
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
        ErrorCode::Elsewhere => "08004",
        _ => "57P03",
    }
}
