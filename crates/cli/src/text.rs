//! Reading text as people save it.

use std::io::{BufRead, BufReader, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;

/// Gives UTF-8, without any byte order mark. A file is taken for UTF-16 if it has that encoding's mark, as one
/// that PowerShell has written does.
pub(crate) fn decoded(bytes: impl Read) -> impl BufRead {
    let mut builder = DecodeReaderBytesBuilder::new();
    BufReader::new(builder.utf8_passthru(true).strip_bom(true).build(bytes))
}
