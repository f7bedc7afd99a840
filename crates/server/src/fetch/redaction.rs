//! Blanking a call's secrets in its response. That goes into the log, and some services quote the key that
//! they refuse, with whichever characters they choose to escape.

use std::collections::BTreeSet;

/// Reads the escape that a text begins with, if it does. Appends what it stands for, and returns its length.
type Unescape = fn(&[u8], &mut Vec<u8>) -> Option<usize>;

/// A text is read as it is, and as JSON, a URL and a form would have it.
const READINGS: [Unescape; 3] = [in_json, in_url, in_form];
/// How many of those may be inside each other, as when JSON quotes a URL that has another in its query.
const MAX_LAYERS: usize = 3;

/// A text with some layers of escapes removed. Each byte comes from the original between two neighbouring edges.
struct Reading {
    plain: Vec<u8>,
    edges: Vec<usize>,
}

pub(super) fn redacted(mut text: Vec<u8>, secrets: &[String]) -> Vec<u8> {
    if !secrets.is_empty() {
        let reading = Reading {
            plain: text.clone(),
            edges: (0..=text.len()).collect(),
        };
        let spellings = BTreeSet::from_iter(secrets.iter().flat_map(|it| spellings(it)));
        reading.blank(&mut text, &spellings, MAX_LAYERS);
    }
    text
}

/// A secret in UTF-8, as a service that took those bytes for Latin-1 has it, and in Latin-1 if it fits.
fn spellings(secret: &str) -> impl Iterator<Item = Vec<u8>> {
    let misread = String::from_iter(secret.bytes().map(char::from));
    let latin_1: Option<Vec<u8>> = secret.chars().map(|it| u8::try_from(it).ok()).collect();
    [secret.into(), misread.into()].into_iter().chain(latin_1)
}

impl Reading {
    fn blank(&self, text: &mut [u8], secrets: &BTreeSet<Vec<u8>>, layers: usize) {
        for secret in secrets {
            for start in memchr::memmem::find_iter(&self.plain, secret) {
                text[self.edges[start]..self.edges[start + secret.len()]].fill(b'*');
            }
        }
        for &unescape in READINGS.iter().filter(|_| layers > 0) {
            let inner = self.unescaped(unescape);
            if inner.plain != self.plain {
                inner.blank(text, secrets, layers - 1);
            }
        }
    }

    fn unescaped(&self, unescape: Unescape) -> Self {
        let (mut plain, mut edges, mut at) = (Vec::new(), vec![0], 0);
        while at < self.plain.len() {
            at += unescape(&self.plain[at..], &mut plain).unwrap_or_else(|| {
                plain.push(self.plain[at]);
                1
            });
            edges.resize(plain.len() + 1, self.edges[at]);
        }
        Self { plain, edges }
    }
}

/// An escape has one letter, or the four digits of one or two UTF-16 units.
fn in_json(text: &[u8], plain: &mut Vec<u8>) -> Option<usize> {
    let lengths: &[usize] = match text {
        [b'\\', b'u', ..] => &[6, 12],
        [b'\\', ..] => &[2],
        _ => &[],
    };
    lengths.iter().find_map(|&length| {
        let quoted = [b"\"", text.get(..length)?, b"\""].concat();
        plain.extend(serde_json::from_slice::<String>(&quoted).ok()?.bytes());
        Some(length)
    })
}

fn in_url(text: &[u8], plain: &mut Vec<u8>) -> Option<usize> {
    plain.extend(hex::decode(text.strip_prefix(b"%")?.get(..2)?).ok()?);
    Some(3)
}

fn in_form(text: &[u8], plain: &mut Vec<u8>) -> Option<usize> {
    if !text.starts_with(b"+") {
        return in_url(text, plain);
    }
    plain.push(b' ');
    Some(1)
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

    #[test]
    fn so_is_one_that_a_service_reads_or_writes_as_latin_1() {
        for quoted in [
            &b"Schl\xfcssel"[..],
            b"Schl%FCssel",
            "SchlÃ¼ssel".as_bytes(),
            br"Schl\u00c3\u00bcssel",
        ] {
            let text = redacted(quoted.into(), &["Schlüssel".into()]);

            assert_eq!(String::from_utf8_lossy(&text), "*".repeat(quoted.len()));
        }
    }

    #[test]
    fn so_is_one_with_letters_beyond_ascii_or_that_is_escaped_twice() {
        for quoted in [
            r"Schl\u00fcssel/\ud83d\udd11",
            r"Schl\\u00FCssel\\\/\\uD83D\\uDD11",
            r"Schl%C3%BCssel\/%F0%9F%94%91",
            "Schl%25C3%25BCssel%252F%25F0%259F%2594%2591",
        ] {
            let text = redacted(format!("<{quoted}>").into(), &["Schlüssel/🔑".into()]);

            let expected = format!("<{}>", "*".repeat(quoted.len()));
            assert_eq!(String::from_utf8(text).unwrap(), expected);
        }
    }
}
