//! A non-blocking socket that holds no memory unless a message is part way in or out.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::mem;
use std::net::{Shutdown, SocketAddr, TcpListener};

use mio::net::TcpStream;
use reprise_os::machine::SHORT_TRANSFER_REARMS_SOCKET;
use socket2::{Domain, Type};

use crate::limits;
use crate::runtime::reactor::Ready;
use crate::runtime::tls::{MAX_RECORD_BYTES, Tls};

/// What TCP puts in one Ethernet frame.
const SEGMENT_BYTES: usize = 1448;

/// What a socket has been given to send. The counts wrap.
#[derive(Clone, Copy, Default)]
pub(crate) struct Written {
    pub(crate) packets: u32,
    pub(crate) bytes: u32,
}

pub(crate) struct Socket {
    stream: TcpStream,
    /// The start of a message.
    partial: Vec<u8>,
    /// What the system would not take.
    unsent: VecDeque<u8>,
    tls: Option<Box<Tls>>,
    can_read: bool,
    has_read: bool,
    is_ending: bool,
    written: Written,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self {
            stream,
            partial: Vec::new(),
            unsent: VecDeque::new(),
            tls: None,
            can_read: false,
            has_read: false,
            is_ending: false,
            written: Written::default(),
        })
    }

    /// From here on, what is read and sent goes through this.
    pub(crate) fn secure(self, tls: Option<Box<Tls>>) -> Self {
        Self { tls, ..self }
    }

    /// Keeps the system from taking much more than the other side is ready for.
    pub(crate) fn limit_unsent(self) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.stream).set_tcp_notsent_lowat(limits::CLIENT_UNSENT_BYTES)?;
        // This was set for HTTP. A gateway deals with a slow reader by itself, and says why.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.stream).set_tcp_user_timeout(None)?;
        Ok(self)
    }

    pub(crate) fn can_read(&self) -> bool {
        self.can_read
    }

    /// Whether the last read found any byte, even one of a TLS record that is not yet whole.
    pub(crate) fn has_read(&self) -> bool {
        self.has_read
    }

    pub(crate) fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// What it has been given since this was last called.
    pub(crate) fn take_written(&mut self) -> Written {
        mem::take(&mut self.written)
    }

    /// Starts to fetch the memory that the next [`send`](Self::send) will need.
    pub(crate) fn prefetch(&self) {
        (self.tls.as_deref()).inspect(|&it| reprise_store::prefetch(it));
    }

    pub(crate) fn resent_packets(&self) -> u32 {
        reprise_os::tcp::resent_packets(&self.stream)
    }

    pub(crate) fn notice(&mut self, ready: Ready) {
        self.can_read |= ready.can_read || ready.is_ending;
        self.is_ending |= ready.is_ending;
    }

    /// Reads once into `buffer`. An error means that the connection is over.
    pub(crate) fn read<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let Some(mut tls) = self.tls.take() else {
            return self.read_plain(buffer);
        };
        let sealed = self
            .read_plain(&mut buffer[MAX_RECORD_BYTES..])
            .map(<[u8]>::len);
        let opened = sealed.and_then(|length| tls.open(&mut buffer[..MAX_RECORD_BYTES + length]));
        // A handshake needs answering, and a refusal has its reason to give.
        let answered = tls.seal(&[], &mut Plain(self));
        self.tls = Some(tls);
        Ok(&buffer[..opened.and_then(|length| answered.map(|()| length))?])
    }

    fn read_plain<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let length = match self.stream.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.has_read = length > 0;
        // A short read has emptied the socket, so there is no need to ask again and be refused.
        let must_ask = self.is_ending || !SHORT_TRANSFER_REARMS_SOCKET;
        self.can_read = length == buffer.len() || (must_ask && length > 0);
        Ok(&buffer[..length])
    }

    /// Offers `take` what was left over, followed by `fresh`. It takes whole messages off the front,
    /// and the rest is kept.
    pub(crate) fn parse<T>(&mut self, fresh: &[u8], take: impl FnOnce(&mut &[u8]) -> T) -> T {
        let mut joined = mem::take(&mut self.partial);
        let mut rest = if joined.is_empty() {
            fresh
        } else {
            joined.extend_from_slice(fresh);
            &joined
        };
        let result = take(&mut rest);
        let took_nothing = !joined.is_empty() && rest.len() == joined.len();
        self.partial = if took_nothing { joined } else { rest.to_vec() };
        result
    }

    /// Writes once, unless earlier bytes are still waiting, and keeps whatever is not taken.
    pub(crate) fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(mut tls) = self.tls.take() else {
            return self.send_plain(bytes);
        };
        let sent = tls.seal(bytes, &mut Plain(self));
        self.tls = Some(tls);
        sent
    }

    fn send_plain(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let (written, packets) = (&mut self.written, bytes.len().div_ceil(SEGMENT_BYTES));
        written.packets = written.packets.wrapping_add(packets as u32);
        written.bytes = written.bytes.wrapping_add(bytes.len() as u32);

        if self.unsent.is_empty() {
            bytes = &bytes[write(&self.stream, bytes)?..];
        }
        self.unsent.extend(bytes);
        if !SHORT_TRANSFER_REARMS_SOCKET {
            self.resume()?;
        }
        Ok(())
    }

    /// Writes what is waiting, as far as the system takes it.
    pub(crate) fn resume(&mut self) -> io::Result<()> {
        while !self.unsent.is_empty() {
            match write(&self.stream, self.unsent.as_slices().0)? {
                0 => return Ok(()),
                written => drop(self.unsent.drain(..written)),
            }
        }
        self.unsent = VecDeque::new();
        Ok(())
    }

    pub(crate) fn finish_sending(&self) -> io::Result<()> {
        self.stream.shutdown(Shutdown::Write)
    }
}

/// A socket beneath its TLS. It takes everything.
struct Plain<'a>(&'a mut Socket);

impl Write for Plain<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.send_plain(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write(mut stream: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    match stream.write(bytes) {
        // A socket that is still connecting says the second on some systems.
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::WouldBlock | ErrorKind::NotConnected
            ) =>
        {
            Ok(0)
        }
        result => result,
    }
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // On Windows this would let a second node take a port that is in use.
    socket.set_reuse_address(cfg!(unix))?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(limits::LISTEN_BACKLOG)?;
    Ok(socket.into())
}
