//! One socket's TLS. It turns bytes into other bytes, and leaves the reading and writing to the
//! [`Socket`](crate::socket::Socket).

use std::io::{self, ErrorKind, Read, Write};

/// The most that a record holds. So much may have come before a read, and be readable only after.
pub(crate) const MAX_RECORD_BYTES: usize = 18 << 10;

pub(crate) struct Tls(rustls::Connection);

impl Tls {
    pub(crate) fn new(connection: impl Into<rustls::Connection>) -> Self {
        let mut connection = connection.into();
        // The socket's owner bounds what is waiting.
        connection.set_buffer_limit(None);
        Self(connection)
    }

    /// Decrypts what follows the first [`MAX_RECORD_BYTES`] of `buffer` into its start, and returns
    /// the length. So a thread's one buffer serves for both.
    pub(crate) fn open(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (mut taken, mut opened) = (MAX_RECORD_BYTES, 0);
        while taken < buffer.len() {
            match self.0.read_tls(&mut &buffer[taken..])? {
                // The other side has said its last.
                0 => break,
                length => taken += length,
            }
            let state = self.0.process_new_packets();
            let state = state.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;

            let end = opened + state.plaintext_bytes_to_read();
            let room = buffer[..taken].get_mut(opened..end);
            (self.0.reader()).read_exact(room.ok_or(ErrorKind::InvalidData)?)?;
            opened = end;
        }
        Ok(opened)
    }

    /// Writes `bytes` to `out`, encrypted, after whatever the protocol itself has to say. During
    /// the handshake they are kept until it is over.
    pub(crate) fn seal(&mut self, bytes: &[u8], out: &mut impl Write) -> io::Result<()> {
        self.0.writer().write_all(bytes)?;
        while self.0.wants_write() {
            self.0.write_tls(out)?;
        }
        Ok(())
    }
}
