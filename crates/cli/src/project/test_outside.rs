//! The requests of the TypeScript test kit that are about other worlds, HTTP calls and webhooks.

use std::collections::BTreeMap;

use reprise_testing::TestWorld;
use reprise_types::outside::{Header, Outcome, Payload, Response};
use serde::Deserialize;
use serde_json::{Value, json};

/// Each is the method of [`TestWorld`] with the same name.
#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub(super) enum OutsideAction {
    Accept { pattern: String },
    SetSetting { name: String, value: Option<String> },
    AddSecret { name: String },
    RefuseMessages { world: String },
    HttpCalls,
    AnswerHttp { answer: Answer },
    Webhook { reducer: String, request: Content },
    FailedOutcomes,
    RetryFailedOutcomes,
}

#[derive(Deserialize)]
#[serde(untagged)]
pub(super) enum Answer {
    Response {
        status: u16,
        #[serde(flatten)]
        content: Content,
    },
    Refused {
        refused: String,
    },
    Unknown {
        unknown: String,
    },
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Content {
    headers: BTreeMap<String, String>,
    body: String,
}

impl From<Content> for Payload {
    fn from(Content { headers, body }: Content) -> Self {
        let header = |(name, value): (String, _)| Header {
            name: name.to_ascii_lowercase(),
            value,
        };
        Self {
            headers: headers.into_iter().map(header).collect(),
            body: body.into(),
        }
    }
}

impl OutsideAction {
    pub(super) fn take(self, world: &mut TestWorld) -> Value {
        let value = match self {
            Self::Accept { pattern } => json!(world.accept(&pattern)),
            Self::SetSetting { name, value } => json!(world.set_setting(&name, value.as_deref())),
            Self::AddSecret { name } => json!(world.add_secret(&name)),
            Self::RefuseMessages { world: name } => json!(world.refuse_messages(&name)),
            Self::HttpCalls => (world.http_calls().into_iter())
                .map(|it| {
                    let headers = BTreeMap::from_iter(it.headers.into_iter().map(|it| (it.name, it.value)));
                    json!({"method": it.method, "url": it.url, "headers": headers, "body": String::from_utf8_lossy(&it.body)})
                })
                .collect(),
            Self::AnswerHttp { answer } => json!(world.answer_http(match answer {
                Answer::Response { status, content } => Outcome::Delivered(Response { status, payload: content.into() }),
                Answer::Refused { refused } => Outcome::Refused(refused),
                Answer::Unknown { unknown } => Outcome::Unknown(unknown),
            })),
            Self::Webhook { reducer, request } => match world.webhook(&reducer, request.into()) {
                Ok(()) => Value::Null,
                Err(failure) => return json!({ "failure": failure }),
            },
            Self::FailedOutcomes => json!(world.failed_outcomes()),
            Self::RetryFailedOutcomes => json!(world.retry_failed_outcomes()),
        };
        json!({ "value": value })
    }
}
