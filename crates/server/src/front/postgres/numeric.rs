//! The binary form of PostgreSQL's `numeric`: the count of its digits, the weight of the first, its sign and
//! its scale, and then the digits, in base 10,000. Each takes two bytes.

const BASE: u16 = 10_000;
const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;
const NOT_A_NUMBER: u16 = 0xc000;
const INFINITY: u16 = 0xd000;
const NEGATIVE_INFINITY: u16 = 0xf000;

pub(super) fn encode(number: i128) -> Vec<u8> {
    let (mut digits, mut rest) = (Vec::new(), number.unsigned_abs());
    while rest > 0 {
        digits.insert(0, (rest % u128::from(BASE)) as u16);
        rest /= u128::from(BASE);
    }
    let count = digits.len() as u16;
    let sign = if number < 0 { NEGATIVE } else { POSITIVE };
    let words = [count, count.saturating_sub(1), sign, 0]
        .into_iter()
        .chain(digits);
    words.flat_map(u16::to_be_bytes).collect()
}

/// Gives a numeral with an exponent, or the name of a value that is no number, and how many decimals it shows.
pub(super) fn decode(bytes: &[u8]) -> Option<(String, u16)> {
    let (words, []) = bytes.as_chunks() else {
        return None;
    };
    let words = Vec::from_iter(words.iter().copied().map(u16::from_be_bytes));
    let (&[count, weight, sign, scale], digits) = words.split_first_chunk()?;
    if digits.len() != usize::from(count) || digits.iter().any(|&it| it >= BASE) {
        return None;
    }
    let exponent = 4 * (i32::from(weight.cast_signed()) + 1 - i32::from(count));
    let digits = String::from_iter(digits.iter().map(|it| format!("{it:04}")));
    let text = match sign {
        POSITIVE => format!("0{digits}e{exponent}"),
        NEGATIVE => format!("-0{digits}e{exponent}"),
        NOT_A_NUMBER => "NaN".to_owned(),
        INFINITY => "Infinity".to_owned(),
        NEGATIVE_INFINITY => "-Infinity".to_owned(),
        _ => return None,
    };
    Some((text, scale))
}
