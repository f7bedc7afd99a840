//! One spelling for all the texts that say the same, made without a tree.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

/// The values of a text, each after one space, with no other spacing and with names in order. A text that
/// is not JSON is left as it is.
pub fn canonical(text: &[u8]) -> Vec<u8> {
    let values = serde_json::Deserializer::from_slice(text).into_iter::<IgnoredAny>();
    let (mut json, mut out) = (serde_json::Deserializer::from_slice(text), Vec::new());
    for value in values {
        out.push(b' ');
        if value.is_err() || Speller(&mut out).deserialize(&mut json).is_err() {
            return text.to_vec();
        }
    }
    out
}

struct Speller<'a>(&'a mut Vec<u8>);

impl Speller<'_> {
    fn scalar<E: de::Error>(self, scalar: impl Serialize) -> Result<(), E> {
        serde_json::to_writer(self.0, &scalar).map_err(E::custom)
    }

    /// Ends a list or an object, each of whose parts is followed by a comma.
    fn close(self, bracket: u8) {
        self.0.pop_if(|last| *last == b',');
        self.0.push(bracket);
    }
}

impl<'de> DeserializeSeed<'de> for Speller<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Speller<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a value")
    }

    fn visit_unit<E: de::Error>(self) -> Result<(), E> {
        self.scalar(())
    }

    fn visit_bool<E: de::Error>(self, flag: bool) -> Result<(), E> {
        self.scalar(flag)
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<(), E> {
        self.scalar(number)
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<(), E> {
        self.scalar(number)
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<(), E> {
        self.scalar(number)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<(), E> {
        self.scalar(text)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        self.0.push(b'[');
        while items.next_element_seed(Speller(self.0))?.is_some() {
            self.0.push(b',');
        }
        self.close(b']');
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let (start, mut entries) = (self.0.len(), BTreeMap::new());
        while let Some(name) = map.next_key::<String>()? {
            let from = self.0.len();
            map.next_value_seed(Speller(self.0))?;
            entries.insert(name, from..self.0.len());
        }

        let end = self.0.len();
        self.0.push(b'{');
        for (name, value) in entries {
            Speller(self.0).scalar(name)?;
            self.0.push(b':');
            self.0.extend_from_within(value);
            self.0.push(b',');
        }
        self.0.drain(start..end);
        self.close(b'}');
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spacing_escapes_and_the_order_of_names_are_lost() {
        let text = br#"{"b": [1, 2.50, {"z": null, "y": []}], "a": "\u0041,"}
                       {} true"#;
        assert_eq!(
            canonical(text),
            br#" {"a":"A,","b":[1,2.5,{"y":[],"z":null}]} {} true"#
        );
        assert_eq!(canonical(b"{} {"), b"{} {");
    }
}
