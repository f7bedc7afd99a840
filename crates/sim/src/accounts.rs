//! A studio that vouches for the players of games which take accounts.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use reprise_auth::{Account, Authenticator, Issuer, SignIn};
use reprise_types::{Error, ErrorCode, Identity, Timestamp};

use crate::settings::ADMIN_TOKEN;

/// Any further players are guests.
const ACCOUNTS: usize = 128;

/// Longer than any leap of a calendar, since these players never ask for a fresh token.
const PASS_LIFETIME: Duration = Duration::from_hours(1000 * 365 * 24);

struct Studio;

impl Issuer for Studio {
    fn verify(&self, token: &str, _: Timestamp) -> Result<Account, Error> {
        let subject = token.strip_prefix("studio.signed.");
        Ok(Account {
            issuer: "studio".into(),
            subject: subject
                .ok_or_else(|| ErrorCode::Unauthenticated.because("it is forged"))?
                .into(),
            claims: Vec::new(),
            worlds: vec!["*".into()],
            has_default_worlds: true,
        })
    }
}

pub(crate) fn authenticator() -> Authenticator {
    Authenticator {
        secret: [7; 32],
        also_accepted: None,
        former_sealing_keys: Vec::new(),
        admin_token: ADMIN_TOKEN.into(),
        sign_in: SignIn {
            issuer: Some(Arc::new(Studio)),
            pass_lifetime: PASS_LIFETIME,
            ..SignIn::default()
        },
    }
}

/// The identity and the token of the account that has this number as its subject.
pub(crate) fn credentials(number: usize) -> Option<(Identity, String)> {
    let token = (number < ACCOUNTS).then(|| format!("studio.signed.{number}"))?;
    Some((
        authenticator()
            .identify(&token, Timestamp(0))
            .ok()?
            .identity,
        token,
    ))
}

/// What a reducer must be told of a caller. It is empty for one who has no account.
pub(crate) fn subject_of(identity: Identity) -> String {
    static SUBJECTS: LazyLock<BTreeMap<Identity, usize>> = LazyLock::new(|| {
        (0..ACCOUNTS)
            .filter_map(|it| Some((credentials(it)?.0, it)))
            .collect()
    });
    SUBJECTS
        .get(&identity)
        .map(usize::to_string)
        .unwrap_or_default()
}
