//! Every way into a world. A new one belongs in [`DOORS`], and is then tried against [every guard](super::guards).

use std::net::TcpStream;

use postgres::{NoTls, Portal, Transaction};
use reprise_harness::Cluster;
use reprise_types::input::{Claim, Invocation};
use reprise_types::protocol::{ClientMessage, MINOR, ServerMessage, VERSION};
use reprise_types::{Answer, Data, Error, ErrorCode, Sequence, SessionId, wire};
use serde_json::json;

use crate::rig::{Socket, find};
use crate::signatures::next;

pub(super) const WORLD: &str = "vale";
const QUERY: &str = "SELECT * FROM ban";
/// What each door that writes adds to the world.
pub(super) const WRITTEN_BYTES: u32 = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Door {
    Session,
    /// Back into a session that was opened earlier.
    Resume,
    Call,
    Query,
    Schema,
    Match,
    Postgres,
    /// The rows of a query that was begun earlier.
    Cursor,
}

pub(super) const DOORS: [Door; 8] = [
    Door::Session,
    Door::Resume,
    Door::Call,
    Door::Query,
    Door::Schema,
    Door::Match,
    Door::Postgres,
    Door::Cursor,
];

/// Why someone has not got through.
#[derive(Debug, PartialEq)]
pub(super) enum Stopped {
    Refused(String),
    /// By a 429, or by having their connection closed unread.
    Throttled,
    /// The node cannot say yet.
    Unanswered,
}

impl From<Error> for Stopped {
    fn from(error: Error) -> Self {
        match error.code {
            ErrorCode::Throttled => Self::Throttled,
            code if code.is_transient() => Self::Unanswered,
            _ => Self::Refused(error.to_string()),
        }
    }
}

impl From<postgres::Error> for Stopped {
    fn from(error: postgres::Error) -> Self {
        match error
            .as_db_error()
            .map(|it| (it.code().code(), it.message()))
        {
            None => Self::Throttled,
            Some((_, said)) if said.contains("from this address") => Self::Throttled,
            Some((code, said)) if code.starts_with("28") || code == "42501" => {
                Self::Refused(said.to_owned())
            }
            Some(_) => Self::Unanswered,
        }
    }
}

/// One door of one node, and what a caller has there from an earlier visit.
pub(super) struct Entrance {
    pub(super) door: Door,
    node: Cluster,
    session: Option<SessionId>,
    /// Numbers the attachments and the calls.
    knocks: u64,
    /// Every attempt of one knock asks for the same match, or a busy cluster would be given more and more to fill.
    match_key: u32,
    cursor: Option<(Transaction<'static>, Portal)>,
}

impl Door {
    pub(super) fn speaks_http(self) -> bool {
        !matches!(self, Self::Postgres | Self::Cursor)
    }

    pub(super) fn writes(self) -> bool {
        matches!(
            self,
            Self::Session | Self::Resume | Self::Call | Self::Match
        )
    }

    pub(super) fn at(self, cluster: &Cluster, url: &str) -> Entrance {
        Entrance {
            door: self,
            node: cluster.at(vec![url.to_owned()]),
            session: None,
            knocks: 0,
            match_key: rand::random(),
            cursor: None,
        }
    }
}

impl Entrance {
    pub(super) fn url(&self) -> &str {
        &self.node.urls[0]
    }

    /// Why the holder of a token is turned away, if they are.
    pub(super) fn knock(&mut self, token: &str) -> Result<(), String> {
        self.match_key = rand::random();
        find("a final answer", || match self.knock_once(token) {
            Ok(()) => Some(Ok(())),
            Err(Stopped::Refused(reason)) => Some(Err(reason)),
            Err(Stopped::Throttled | Stopped::Unanswered) => None,
        })
    }

    /// A resume and a cursor go on from the last knock that got through. A cursor keeps that knock's token.
    pub(super) fn knock_once(&mut self, token: &str) -> Result<(), Stopped> {
        self.knocks += 1;
        let id = rand::random::<u32>();
        match self.door {
            Door::Session | Door::Resume => self.call_in_session(token, id),
            Door::Call => {
                let arguments = json!({"id": id, "bytes": WRITTEN_BYTES});
                self.http(token, "POST", "call/wave", &arguments.to_string())
            }
            Door::Query => self.http(token, "POST", "sql", QUERY),
            Door::Schema => self.http(token, "GET", "schema", ""),
            Door::Match => self.http(token, "PUT", &format!("matches/{}", self.match_key), ""),
            Door::Postgres => Ok(self.log_in(token)?.batch_execute(QUERY)?),
            Door::Cursor => self.fetch(token),
        }
    }

    fn http(&self, token: &str, method: &str, path: &str, body: &str) -> Result<(), Stopped> {
        let path = format!("worlds/{WORLD}/{path}");
        let answer = self.node.http(0, method, &path, token, body.as_bytes());
        let answer = answer.map_err(|_| Stopped::Throttled)?;
        match answer.status {
            200 => Ok(()),
            429 => Err(Stopped::Throttled),
            503 | 504 => Err(Stopped::Unanswered),
            _ => Err(Stopped::Refused(answer.body.to_string())),
        }
    }

    fn call_in_session(&mut self, token: &str, id: u32) -> Result<(), Stopped> {
        let stream = TcpStream::connect(self.url().trim_start_matches("http://")).unwrap();
        let socket = Socket::try_to(stream, &format!("{WORLD}/connect?minor={MINOR}"));
        let mut socket = socket.map_err(|_| Stopped::Throttled)?;
        let open = Claim::Open { nonce: id.into() };
        socket.send(wire::encode(&ClientMessage::Hello {
            version: VERSION,
            token: Some(token.to_owned()),
            claim: self.session.map_or(open, Claim::Resume),
            attachment: self.knocks,
        }));
        let session = next(&mut socket, |message| match message {
            ServerMessage::Welcome(welcome) => Some(Ok(welcome.session)),
            ServerMessage::Closing(error) => Some(Err(error)),
            _ => None,
        })?;
        self.session = (self.door == Door::Resume).then_some(session);

        socket.send(wire::encode(&ClientMessage::Call {
            sequence: Sequence(self.knocks),
            acknowledged: Sequence(self.knocks - 1),
            invocation: Invocation {
                reducer: "wave".into(),
                arguments: (id, WRITTEN_BYTES).to_packed().into(),
            },
        }));
        next(&mut socket, |message| match message {
            ServerMessage::Reply { answer, .. } => Some(match answer {
                Answer::Ran(it) => it
                    .result
                    .map(drop)
                    .map_err(|it| Stopped::Refused(it.message)),
                Answer::NeverRuns(error) | Answer::Refused(error) => Err(error.into()),
            }),
            ServerMessage::Closing(error) => Some(Err(error.into())),
            _ => None,
        })
    }

    fn log_in(&self, token: &str) -> Result<postgres::Client, postgres::Error> {
        let login = format!(
            "postgres://player@{}/{WORLD}",
            self.url().replace("http://", "")
        );
        login
            .parse::<postgres::Config>()?
            .password(token)
            .connect(NoTls)
    }

    fn fetch(&mut self, token: &str) -> Result<(), Stopped> {
        let (mut transaction, portal) = match self.cursor.take() {
            Some(cursor) => cursor,
            None => {
                let mut transaction = Box::leak(Box::new(self.log_in(token)?)).transaction()?;
                let portal = transaction.bind(QUERY, &[])?;
                (transaction, portal)
            }
        };
        assert_eq!(transaction.query_portal(&portal, 1)?.len(), 1);
        self.cursor = Some((transaction, portal));
        Ok(())
    }
}
