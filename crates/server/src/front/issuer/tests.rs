//! Tokens that an issuer on loopback has signed, or that only claim so.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::time::Duration;

use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header, encode};
use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256, PKCS_RSA_SHA256};
use serde_json::json;

use super::*;

const NOW_S: i64 = 1_800_000_000;
const NAME: &str = "https://studio.test";

struct Key(Header, EncodingKey);

impl Key {
    fn new(id: Option<&str>, algorithm: Algorithm) -> Self {
        let pem = |kind| KeyPair::generate_for(kind).unwrap().serialize_pem();
        let key = match algorithm {
            Algorithm::RS256 => EncodingKey::from_rsa_pem(pem(&PKCS_RSA_SHA256).as_bytes()),
            _ => EncodingKey::from_ec_pem(pem(&PKCS_ECDSA_P256_SHA256).as_bytes()),
        };
        let mut header = Header::new(algorithm);
        header.kid = id.map(str::to_owned);
        Self(header, key.unwrap())
    }

    fn listed(&self) -> Json {
        let mut listed = Jwk::from_encoding_key(&self.1, self.0.alg).unwrap();
        listed.common.key_id = self.0.kid.clone();
        json!(listed)
    }

    /// A token for Ann, unless `changes` say otherwise. A null leaves a claim out.
    fn sign(&self, changes: Json) -> String {
        let mut claims = json!({"iss": NAME, "aud": "game", "sub": "ann", "exp": NOW_S + 3600});
        let fields = claims.as_object_mut().unwrap();
        fields.extend(changes.as_object().unwrap().clone());
        fields.retain(|_, value| !value.is_null());
        encode(&self.0, &claims, &self.1).unwrap()
    }
}

/// A node's checker of tokens, and the set of keys that its issuer publishes.
struct Studio {
    issuer: JwtIssuer,
    published: Arc<RwLock<Vec<Json>>>,
}

impl Studio {
    fn publishing(keys: Vec<Json>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let source = KeySource::Url(format!("http://{}", listener.local_addr().unwrap()));
        let published = Arc::new(RwLock::new(keys));
        let listed = published.clone();
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                lines.take_while(|line| !line.is_empty()).for_each(drop);
                let body = json!({"keys": *listed.read()});
                _ = write!(stream, "HTTP/1.0 200 OK\r\n\r\n{body}");
            }
        });
        let expected = ExpectedClaims {
            issuer: NAME.to_owned(),
            audiences: vec!["game".to_owned(), "phone".to_owned()],
            worlds: WorldsClaim::default(),
            shown: Vec::new(),
        };
        let issuer = JwtIssuer::start(expected, source).unwrap();
        Self { issuer, published }
    }

    /// The token's subject, once the checker is no longer asking for keys.
    fn verdict(&self, token: &str) -> Result<String, Error> {
        let mut verdict = Ok(String::new());
        wait_until(|| {
            let account = self.issuer.verify(token, Timestamp(NOW_S * 1_000_000));
            verdict = account.map(|it| it.subject);
            !verdict
                .as_ref()
                .is_err_and(|it| it.code == ErrorCode::Unavailable)
        });
        verdict
    }
}

#[track_caller]
fn wait_until(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(120), "it never holds");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_token_that_is_forged_stale_or_meant_for_something_else_is_refused() {
    let key = Key::new(Some("key"), Algorithm::RS256);
    let studio = Studio::publishing(vec![key.listed()]);
    let sign = |changes| key.sign(changes);
    assert_eq!(studio.verdict(&sign(json!({}))).unwrap(), "ann");

    let public = EncodingKey::from_secret(key.listed().to_string().as_bytes());
    let mut confused = Key(key.0.clone(), public.unwrap());
    confused.0.alg = Algorithm::HS256;
    let stranger = Key::new(Some("key"), Algorithm::RS256);
    let [good, bobs] = [json!({}), json!({"sub": "bob"})].map(sign);
    let [good, bobs] = [&good, &bobs].map(|token| token.split('.').collect::<Vec<_>>());
    let unsigned = "eyJhbGciOiJub25lIn0";
    for (token, reason) in [
        (sign(json!({"exp": NOW_S - 600})), "expired"),
        (sign(json!({"exp": null})), "no `exp`"),
        (sign(json!({"nbf": NOW_S + 600})), "not valid yet"),
        (sign(json!({"aud": "forum"})), "another audience"),
        (sign(json!({"aud": null})), "no `aud`"),
        (sign(json!({"iss": "https://other.test"})), "another issuer"),
        (
            sign(json!({"iss": format!("{NAME}/")})),
            &format!("`{NAME}`"),
        ),
        (sign(json!({"sub": null})), "sub"),
        (sign(json!({"sub": ""})), "sub"),
        (sign(json!({"nbf": "soon"})), "must be numbers"),
        ([good[0], bobs[1], good[2]].join("."), "signature"),
        ([unsigned, good[1], ""].join("."), "not a valid JWT"),
        (stranger.sign(json!({})), "signature"),
        (confused.sign(json!({})), "no key"),
    ] {
        let refusal = studio.verdict(&token).expect_err(reason);
        assert_eq!(refusal.code, ErrorCode::Unauthenticated, "{reason}");
        assert!(refusal.message.contains(reason), "{reason}: {refusal}");
    }
}

#[test]
fn every_key_and_every_audience_is_tried() {
    use Algorithm::{ES256, RS256};

    let keys = [RS256, RS256, ES256, ES256].map(|algorithm| Key::new(None, algorithm));
    let mut padded = keys[1].listed();
    padded["n"] = format!("AAAA{}==", padded["n"].as_str().unwrap()).into();
    let studio = Studio::publishing(vec![keys[0].listed(), padded, keys[2].listed()]);

    for (key, audience) in keys.iter().zip(["game", "phone", "game"]) {
        studio.verdict(&key.sign(json!({"aud": audience}))).unwrap();
    }

    studio.published.write().push(keys[3].listed());
    wait_until(|| studio.verdict(&keys[3].sign(json!({}))).is_ok());
}

#[test]
fn a_withdrawn_key_stops_working_even_if_it_was_the_last() {
    let [leaked, unknown] = ["leaked", "unknown"].map(|it| Key::new(Some(it), Algorithm::ES256));
    let studio = Studio::publishing(vec![leaked.listed()]);
    let verdict = |key: &Key| studio.verdict(&key.sign(json!({})));
    verdict(&leaked).unwrap();

    studio.published.write().clear();

    wait_until(|| {
        // A token that names a new key has the set fetched again, which otherwise takes five minutes.
        verdict(&unknown).unwrap_err();
        verdict(&leaked).is_err_and(|it| it.code == ErrorCode::Unauthenticated)
    });
}
