//! HTTP as a module sees it: the calls that it makes, their responses, and the webhooks that it takes.

use serde::{Deserialize, Serialize};

use crate::data::pack_bytes;
use crate::{Bytes, Data, Field, Malformed, Reader, Type};

/// A call to an HTTP service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HttpRequest {
    pub method: String,
    pub url: String,
    pub headers: Vec<Header>,
    /// They are apart from the text, so that nothing that a player writes can name one.
    pub secrets: Vec<SecretUse>,
    pub body: Bytes,
    /// For how long after the transaction a call that fails is tried again.
    pub retry_for_s: u32,
}

/// Where a secret is filled in as a call leaves the node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretUse {
    /// Whether it goes in the URL's query, and not in a header.
    pub is_query: bool,
    /// The name of that header or parameter.
    pub name: String,
    /// What comes before the secret, such as `Bearer `.
    pub prefix: String,
    /// The secret's name.
    pub secret: String,
}

impl HttpRequest {
    /// A call with no headers and no body.
    pub fn new(method: &str, url: &str) -> Self {
        Self {
            method: method.into(),
            url: url.into(),
            headers: Vec::new(),
            secrets: Vec::new(),
            body: Bytes::new(),
            retry_for_s: 3600,
        }
    }

    /// A `GET`.
    pub fn get(url: &str) -> Self {
        Self::new("GET", url)
    }

    /// A `POST`.
    pub fn post(url: &str) -> Self {
        Self::new("POST", url)
    }

    /// Adds a header.
    pub fn header(mut self, name: &str, value: &str) -> Self {
        let (name, value) = (name.into(), value.into());
        self.headers.push(Header { name, value });
        self
    }

    /// Sets the body and its `Content-Type`.
    pub fn body(mut self, content_type: &str, body: impl Into<Bytes>) -> Self {
        self.body = body.into();
        self.header("content-type", content_type)
    }

    /// Sets for how long a call that fails is tried again. The default is an hour.
    pub fn retry_for(mut self, span: std::time::Duration) -> Self {
        self.retry_for_s = span.as_secs().try_into().unwrap_or(u32::MAX);
        self
    }

    /// Adds a header whose value is `prefix` and then the world's secret of that name.
    pub fn secret_header(self, name: &str, prefix: &str, secret: &str) -> Self {
        self.with_secret(false, [name, prefix, secret])
    }

    /// Adds a parameter to the URL's query, whose value is the world's secret of that name.
    pub fn secret_query(self, name: &str, secret: &str) -> Self {
        self.with_secret(true, [name, "", secret])
    }

    fn with_secret(mut self, is_query: bool, texts: [&str; 3]) -> Self {
        let [name, prefix, secret] = texts.map(String::from);
        self.secrets.push(SecretUse {
            is_query,
            name,
            prefix,
            secret,
        });
        self
    }
}

/// One HTTP header. Those that a module is given have their names in lower case.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Header {
    pub name: String,
    pub value: String,
}

/// The headers and the raw body of a webhook or a response.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Payload {
    pub headers: Vec<Header>,
    pub body: Bytes,
}

impl Payload {
    /// The first header of this name.
    pub fn header(&self, name: &str) -> Option<&str> {
        let found = self
            .headers
            .iter()
            .find(|it| it.name.eq_ignore_ascii_case(name));
        found.map(|it| it.value.as_str())
    }
}

/// A service's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Response {
    pub status: u16,
    pub payload: Payload,
}

impl Response {
    /// An answer with no headers.
    pub fn new(status: u16, body: impl Into<Bytes>) -> Self {
        let payload = Payload {
            headers: Vec::new(),
            body: body.into(),
        };
        Self { status, payload }
    }
}

impl Data for Header {
    fn ty() -> Type {
        Type::Struct(
            ["name", "value"]
                .map(|it| Field::new(it, Type::String))
                .into(),
        )
    }

    fn pack(&self, out: &mut Vec<u8>) {
        self.name.pack(out);
        self.value.pack(out);
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Data::unpack(reader).map(|(name, value)| Self { name, value })
    }
}

impl Data for Payload {
    fn ty() -> Type {
        let headers = Field::new("headers", Vec::<Header>::ty());
        Type::Struct(vec![headers, Field::new("body", Type::Bytes)])
    }

    fn pack(&self, out: &mut Vec<u8>) {
        self.headers.pack(out);
        pack_bytes(out, &self.body);
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let headers = Data::unpack(reader)?;
        let body = Bytes::copy_from_slice(reader.bytes()?);
        Ok(Self { headers, body })
    }
}

impl Data for Response {
    fn ty() -> Type {
        let payload = Field::new("payload", Payload::ty());
        Type::Struct(vec![Field::new("status", Type::U16), payload])
    }

    fn pack(&self, out: &mut Vec<u8>) {
        self.status.pack(out);
        self.payload.pack(out);
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Data::unpack(reader).map(|(status, payload)| Self { status, payload })
    }
}
