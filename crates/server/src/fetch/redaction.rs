//! Blanking a call's secrets in its response. That goes into the log, and some services quote the key that
//! they refuse, with whichever characters they choose to escape.

/// Reads the escape that a text begins with, if it does. Returns the byte that it stands for, and its length.
type Unescape = fn(&[u8]) -> Option<(u8, usize)>;

/// A text is read as it is, and as JSON, a URL and a form would have it.
const READINGS: [Unescape; 4] = [|_| None, in_json, in_url, in_form];

pub(super) fn redacted(mut text: Vec<u8>, secrets: &[String]) -> Vec<u8> {
    for unescape in READINGS.iter().filter(|_| !secrets.is_empty()) {
        // Each byte of `plain` comes from the text between two neighbouring edges.
        let (mut plain, mut edges, mut at) = (Vec::new(), vec![0], 0);
        while at < text.len() {
            let (byte, length) = unescape(&text[at..]).unwrap_or((text[at], 1));
            at += length;
            plain.push(byte);
            edges.push(at);
        }
        for secret in secrets {
            for start in memchr::memmem::find_iter(&plain, secret) {
                text[edges[start]..edges[start + secret.len()]].fill(b'*');
            }
        }
    }
    text
}

fn in_json(text: &[u8]) -> Option<(u8, usize)> {
    match *text {
        [b'\\', b'u', b'0', b'0', high, low, ..] => Some((from_hex([high, low])?, 6)),
        [b'\\', byte @ (b'/' | b'"' | b'\\'), ..] => Some((byte, 2)),
        _ => None,
    }
}

fn in_url(text: &[u8]) -> Option<(u8, usize)> {
    match *text {
        [b'%', high, low, ..] => Some((from_hex([high, low])?, 3)),
        _ => None,
    }
}

fn in_form(text: &[u8]) -> Option<(u8, usize)> {
    match text {
        [b'+', ..] => Some((b' ', 1)),
        _ => in_url(text),
    }
}

fn from_hex(digits: [u8; 2]) -> Option<u8> {
    hex::FromHex::from_hex(digits).ok().map(u8::from_be_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_is_blanked_whichever_of_its_characters_are_escaped() {
        for quoted in [
            "a/b+c d=",
            r"a\/b+c d=",
            r"a/b\u002Bc d\u003d",
            "a/b%2Bc%20d%3D",
            "a%2fb+c%20d=",
            "a%2Fb%2Bc+d%3D",
        ] {
            let text = redacted(format!("5%25 {quoted} %").into(), &["a/b+c d=".into()]);

            let expected = format!("5%25 {} %", "*".repeat(quoted.len()));
            assert_eq!(String::from_utf8(text).unwrap(), expected);
        }
    }
}
