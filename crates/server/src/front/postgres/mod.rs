//! Reading a world by PostgreSQL's protocol, on the public port. `docs/reference/postgres.md` describes it.
//!
//! The database is the world, and the password is a token. Each query goes to a gateway as one over
//! HTTP does, token and all, so there are no rules of access here to get wrong.

mod arguments;
mod catalog;
mod numeric;
mod parser;
mod places;
mod session;
mod settings;
mod statement;
mod values;
mod wire;
mod writes;

use std::io;

use pgwire::messages::response::{GssEncResponse, SslResponse};
use pgwire::messages::startup::{Authentication, NegotiateProtocolVersion, Startup};
use pgwire::messages::{
    PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend, SslNegotiationMetaMessage,
};
use reprise_limits::PoolPermit;
use reprise_node::RequestKind;
use reprise_types::{Error, ErrorCode};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

pub(crate) use self::places::Places;
use self::session::Session;
use self::settings::Settings;
use self::statement::Reader;
use self::wire::Wire;
use crate::front::address_limiter::Visit;
use crate::front::clients::Answer;
use crate::front::http::Front;

/// A first message begins with its length, which is short. HTTP and TLS never begin so.
pub(crate) const FIRST_BYTE: u8 = 0;
/// Version 3.0.
const PROTOCOL: i32 = 3 << 16;

/// The client must have given its password by the deadline.
pub(crate) async fn converse(
    front: &Front,
    stream: TcpStream,
    visit: &Visit,
    deadline: Instant,
) -> io::Result<()> {
    let (mut wire, claim) = timeout_at(deadline, greet(front, Wire::new(stream))).await??;
    let (reader, settings, _place) = match sign_in(front, visit, claim).await {
        Ok(admitted) => admitted,
        Err(error) => {
            wire.say_error("FATAL", &error);
            return wire.flush().await;
        }
    };

    wire.say(Backend::Authentication(Authentication::Ok));
    Session::new(wire, reader, settings).run().await
}

/// What a client asks for before it has signed in.
struct Login {
    world: String,
    password: String,
    settings: Settings,
}

type Claim = Result<Login, Error>;

async fn greet(front: &Front, mut wire: Wire) -> io::Result<(Wire, Claim)> {
    use SslNegotiationMetaMessage::{PostgresGss, PostgresSsl};

    let mut tls = front.tls();
    let startup = loop {
        match wire.hear().await? {
            Frontend::Startup(startup) => break startup,
            Frontend::SslNegotiation(PostgresSsl(_)) => match tls.take() {
                Some(config) => wire = wire.secure(config).await?,
                None => wire.say(Backend::SslResponse(SslResponse::Refuse)),
            },
            Frontend::SslNegotiation(PostgresGss(_)) => {
                wire.say(Backend::GssEncResponse(GssEncResponse::Refuse));
            }
            Frontend::SslNegotiation(_) => {}
            // A request to cancel, which is not answered. Every query has its own limits.
            _ => return Err(io::ErrorKind::Unsupported.into()),
        }
    };
    if tls.is_some() {
        let refusal = ErrorCode::Unauthenticated.because("this node takes passwords only over TLS");
        return Ok((wire, Err(refusal)));
    }

    let settings = match Settings::starting_with(&startup.parameters) {
        Ok(settings) => settings,
        Err(refusal) => return Ok((wire, Err(refusal))),
    };

    negotiate(&startup, &mut wire);
    wire.say(Backend::Authentication(Authentication::CleartextPassword));
    let Frontend::PasswordMessageFamily(password) = wire.hear().await? else {
        return Err(io::ErrorKind::InvalidData.into());
    };
    let password = password.into_password().map_err(io::Error::other)?.password;
    let world = ["database", "user"]
        .iter()
        .find_map(|it| startup.parameters.get(*it));
    let login = Login {
        world: world.cloned().unwrap_or_default(),
        password,
        settings,
    };
    Ok((wire, Ok(login)))
}

/// A client that asks for a later version, or for options, is told to do without.
fn negotiate(startup: &Startup, wire: &mut Wire) {
    let options = startup
        .parameters
        .keys()
        .filter(|it| it.starts_with("_pq_."));
    let options: Vec<_> = options
        .filter(|it| it.len() <= 64)
        .take(16)
        .cloned()
        .collect();
    if startup.protocol_number_minor > 0 || !options.is_empty() {
        let ours = NegotiateProtocolVersion::new(PROTOCOL, options);
        wire.say(Backend::NegotiateProtocolVersion(ours));
    }
}

async fn sign_in<'a>(
    front: &'a Front,
    visit: &'a Visit,
    claim: Claim,
) -> Result<(Reader<'a>, Settings, Option<PoolPermit>), Error> {
    let Login {
        world,
        password,
        settings,
    } = claim?;
    let (bearer, token) = front.identify(Ok(&password), visit)?;
    let mut reader = Reader {
        front,
        visit,
        world,
        bearer: bearer.clone(),
        password,
        token,
        nonce: None,
    };
    reader.ask(RequestKind::Schema).await?;
    if bearer.identity.is_owner()
        && let Answer::Json(status) = reader.ask(RequestKind::Status).await?
    {
        // The session reads this node's copy, so that is the world that its writes mean, even if the node is out of touch.
        let nonce = (status["nonce"].as_str()).or(status["unconfirmed_nonce"].as_str());
        reader.nonce = nonce.and_then(|it| it.parse().ok());
    }

    // Guests cost nothing, and must not be able to shut an administrator out.
    let place = (!bearer.identity.is_owner())
        .then(|| front.postgres_places.take(bearer.identity, visit.address()));
    Ok((reader, settings, place.transpose()?))
}
