//! `reprise call`.

use anyhow::{Context, Result, anyhow, ensure};
use reprise_types::json::parse;
use reprise_types::{ErrorCode, Escaped};
use serde_json::{Map, Value};

use crate::api::{Refusal, Request, Target, path_step};
use crate::output::{Output, list, plain};

/// The types whose values are strings in JSON, even if they have only digits.
const TEXTUAL_TYPES: [&str; 3] = ["string", "bytes", "identity"];

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise call transfer from=1 to=2 amount=50 --world bank
  reprise call grant name=ann --key welcome-gift-ann")]
pub(crate) struct Call {
    /// The reducer's name
    #[arg(value_parser = path_step)]
    reducer: String,
    /// Either NAME=VALUE pairs, where each value is JSON or the text of a string, or one JSON object
    arguments: Vec<String>,
    /// Calls with the same key run once between them
    #[arg(long, value_parser = idempotency_key)]
    key: Option<String>,
    #[command(flatten)]
    target: Target,
}

impl Call {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let guessed = arguments(&self.arguments, &Value::Null)?;
        let mut answer = self.send(&guessed);

        // Most calls need no schema. One that was misread has not run, though an earlier call with its key may have.
        let may_be_misread =
            |it: &Refusal| it.is(ErrorCode::BadArguments) || it.is(ErrorCode::KeyReused);
        if answer.as_ref().is_err_and(may_be_misread) {
            let typed = arguments(&self.arguments, &self.parameters())?;
            if typed != guessed {
                answer = self.send(&typed);
            }
        }

        let answer = answer?;
        output.show(&answer, || match (&answer["position"], &answer["value"]) {
            (position, _) if answer["omitted"].is_string() => format!(
                "committed at position {position}, but its value is omitted: {}",
                plain(&answer["omitted"])
            ),
            (position, Value::Null) => format!("committed at position {position}"),
            (position, value) => format!("committed at position {position}: {}", Escaped(value)),
        })
    }

    fn send(&self, arguments: &Value) -> Result<Value, Refusal> {
        let request = Request::post(format!("call/{}", self.reducer), arguments.to_string());
        self.target.send_by_key(request, self.key.as_deref())
    }

    /// The type of each of the reducer's parameters by its name, if those can be found.
    fn parameters(&self) -> Value {
        let schema = self.target.send(Request::get("schema")).unwrap_or_default();
        let reducer = (list(&schema["reducers"]).iter()).find(|it| it["name"] == *self.reducer);
        reducer
            .map(|it| it["parameters"].clone())
            .unwrap_or_default()
    }
}

pub(crate) fn idempotency_key(key: &str) -> Result<String, &'static str> {
    let key = key.trim();
    let is_valid = !key.is_empty() && key.bytes().all(|it| it.is_ascii_graphic() || it == b' ');
    (is_valid.then(|| key.to_owned()))
        .ok_or("a key is sent in an HTTP header, so use only ASCII letters, digits and punctuation")
}

fn arguments(words: &[String], types: &Value) -> Result<Value> {
    let words = Vec::from_iter(words.iter().map(|it| it.trim_start_matches('\u{feff}')));
    if let [object] = words[..]
        && object.trim_start().starts_with('{')
    {
        return parse(object).map_err(|problem| anyhow!("cannot read the arguments: {problem}"));
    }
    let mut arguments = Map::new();
    for word in words {
        let (name, text) = (word.split_once('='))
            .with_context(|| format!("give `{word}` a name, as in `amount={word}`"))?;
        let value = value(text, types[name].as_str().unwrap_or_default());
        if value.is_object() || value.is_array() {
            parse(text).map_err(|problem| anyhow!("`{name}`: {problem}"))?;
        }
        ensure!(
            arguments.insert(name.to_owned(), value).is_none(),
            "`{name}` is given twice"
        );
    }
    Ok(arguments.into())
}

fn value(text: &str, ty: &str) -> Value {
    let optional = ty
        .strip_prefix("option<")
        .and_then(|it| it.strip_suffix('>'));
    match serde_json::from_str(text) {
        Ok(quoted @ Value::String(_)) => quoted,
        Ok(Value::Null) if optional.is_some() => Value::Null,
        Ok(json) if !TEXTUAL_TYPES.contains(&optional.unwrap_or(ty)) => json,
        _ => text.into(),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_value_is_read_by_its_parameters_type() {
        for (text, ty, expected) in [
            ("12345", "u32", json!(12345)),
            ("12345", "string", json!("12345")),
            ("1e10", "bytes", json!("1e10")),
            ("null", "string", json!("null")),
            ("null", "option<string>", json!(null)),
            ("1.50", "option<string>", json!("1.50")),
            ("\"null\"", "option<string>", json!("null")),
        ] {
            assert_eq!(value(text, ty), expected);
        }
    }
}
