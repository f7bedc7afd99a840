//! One socket's TLS. It turns bytes into other bytes, and leaves the reading and writing to the
//! [`Socket`](crate::runtime::socket::Socket).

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

#[cfg(test)]
mod tests {
    use reprise_tls::{Authority, CertificateFolder};

    use super::*;
    use crate::limits::READ_BYTES;

    fn ends() -> [Tls; 2] {
        let temporary = tempfile::tempdir().unwrap();
        let folder = CertificateFolder(temporary.path().to_owned());
        (Authority::open(folder.clone()).unwrap().certify("a", &[])).unwrap();
        let peers = (folder.read("a").unwrap().for_peers(&folder.authority())).unwrap();
        let [mut first, mut second] =
            [true, false].map(|it| Tls::new(peers.connection(it).unwrap()));

        for _ in 0..2 {
            receive(&mut second, &seal(&mut first, &[]), 100).unwrap();
            receive(&mut first, &seal(&mut second, &[]), 100).unwrap();
        }
        [first, second]
    }

    fn seal(tls: &mut Tls, bytes: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::new();
        tls.seal(bytes, &mut sealed).unwrap();
        sealed
    }

    fn receive(tls: &mut Tls, sealed: &[u8], read_bytes: usize) -> io::Result<Vec<u8>> {
        let mut opened = Vec::new();
        for read in sealed.chunks(read_bytes) {
            let mut buffer = [&[0; MAX_RECORD_BYTES], read].concat();
            let length = tls.open(&mut buffer)?;
            opened.extend(&buffer[..length]);
        }
        Ok(opened)
    }

    #[test]
    fn whole_records_come_out_intact_however_they_are_split_between_reads() {
        let [mut sender, mut receiver] = ends();
        let message = Vec::from_iter((0..100_000).map(|at| (at % 251) as u8));
        for read_bytes in [7, 4097, 16_405, 16_407, READ_BYTES - MAX_RECORD_BYTES] {
            let sealed = seal(&mut sender, &message);
            assert!(receive(&mut receiver, &sealed, read_bytes).unwrap() == message);
        }
    }

    #[test]
    fn a_record_that_was_changed_or_repeated_ends_the_connection() {
        let changed = |mut sealed: Vec<u8>| {
            sealed[10] ^= 1;
            sealed
        };
        for tamper in [changed, |sealed: Vec<u8>| sealed.repeat(2)] {
            let [mut sender, mut receiver] = ends();
            let sealed = tamper(seal(&mut sender, b"pay Mallory"));
            assert!(receive(&mut receiver, &sealed, 100).is_err());
        }
    }
}
