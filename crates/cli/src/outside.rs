//! `reprise messages`, `outbox`, `setting`, `secret` and `webhook`: a world's dealings with the outside.

use std::io::{self, IsTerminal, Read};

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use crate::api::{Repeat, Request, Target, path_step};
use crate::output::{Output, list, plain, table};
use crate::requests::Status;

/// More than a node takes, so that it is the node that refuses.
const MAX_SECRET_BYTES: u64 = 64 << 10;

#[derive(clap::Subcommand)]
#[command(after_help = "Example:
  reprise messages accept 'region-*' --world market")]
pub(crate) enum Messages {
    /// Take messages from a world. A name that ends in `*` stands for all that begin as it does
    Accept(Senders),
    /// Undo that
    Refuse(Senders),
    /// Show whose messages the world takes
    List(Target),
}

#[derive(clap::Args)]
pub(crate) struct Senders {
    /// A world's name, or the start of names and then `*`
    #[arg(value_parser = pattern)]
    from: String,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  reprise outbox show --world meadow
  reprise outbox release --world meadow")]
pub(crate) enum Outbox {
    /// Show what waits, why a call is failing, and the outcomes whose reducers failed
    Show(Target),
    /// Send nothing more until it is released
    Hold(Target),
    /// Send what has been held, as after a restore
    Release(Target),
    /// Run the reducers of failed outcomes again
    Retry(Failed),
    /// Forget failed outcomes, and what they held
    Drop(Failed),
}

#[derive(clap::Args)]
pub(crate) struct Failed {
    /// Their ids, as `reprise outbox show` lists them
    #[arg(required_unless_present = "all")]
    ids: Vec<u64>,
    /// All of them
    #[arg(long, conflicts_with = "ids")]
    all: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
#[command(after_help = "Example:
  reprise setting set shop_url https://pay.example --world meadow")]
pub(crate) enum Settings {
    /// Set a text that reducers can read
    Set {
        #[command(flatten)]
        named: Named,
        /// The text
        value: String,
    },
    /// Remove one
    Unset(Named),
    /// Show them all
    List(Target),
}

#[derive(clap::Subcommand)]
#[command(after_help = "Example:
  reprise secret set shop_key --world meadow")]
pub(crate) enum Secrets {
    /// Set a secret to what comes on standard input. It cannot be shown again
    Set(Named),
    /// Remove one
    Unset(Named),
    /// Show their names, and whether this cluster can open each
    List(Target),
}

#[derive(clap::Subcommand)]
#[command(after_help = "Example:
  reprise webhook set paid --scheme stripe --secret stripe_signing --world meadow")]
pub(crate) enum Webhooks {
    /// Let a provider reach the webhook reducer of this name, at /v1/worlds/WORLD/webhooks/NAME
    Set {
        #[command(flatten)]
        named: Named,
        /// How it signs: standard, stripe or hmac-sha256:HEADER
        #[arg(long)]
        scheme: String,
        /// The name of the secret that it signs with
        #[arg(long, value_name = "NAME", value_parser = path_step)]
        secret: String,
    },
    /// Close one
    Unset(Named),
    /// Show those that are open
    List(Target),
}

#[derive(clap::Args)]
pub(crate) struct Named {
    /// Its name
    #[arg(value_parser = path_step)]
    name: String,
    #[command(flatten)]
    target: Target,
}

fn pattern(text: &str) -> Result<String, &'static str> {
    match text.strip_suffix('*').unwrap_or(text) {
        "" if text == "*" => Ok(text.to_owned()),
        start => path_step(start).map(|_| text.to_owned()),
    }
}

fn describe(target: &Target) -> Result<Value> {
    Ok(target.send(Request::get("outside"))?)
}

/// Shows one of a world's lists, whose name is also that of its route.
fn show(target: &Target, part: &str, output: Output) -> Result<()> {
    let columns: &[&str] = match part {
        "settings" => &["name", "value"],
        "secrets" => &["name", "usable"],
        _ => &["reducer", "scheme", "secret"],
    };
    let items = describe(target)?[part].take();
    output.show(&json!({part: items}), || table(columns, list(&items)))
}

impl Named {
    /// Sets it, or without a value removes it.
    fn change(self, part: &str, value: Option<String>, output: Output) -> Result<()> {
        let (target, path) = (self.target.pinned()?, format!("{part}/{}", self.name));
        target.send_once(match value {
            Some(value) => Request::put(path, value),
            None => Request::delete(path),
        })?;
        show(&target, part, output)
    }
}

impl Messages {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let (target, change) = match self {
            Self::Accept(it) => (
                it.target,
                Some(Request::put(format!("senders/{}", it.from), "")),
            ),
            Self::Refuse(it) => (
                it.target,
                Some(Request::delete(format!("senders/{}", it.from))),
            ),
            Self::List(target) => (target, None),
        };
        let target = target.pinned()?;
        change.map(|it| target.send_once(it)).transpose()?;
        let accepts = describe(&target)?["accepts"].take();
        output.show(&json!({"accepts": accepts}), || {
            let names = ["itself".to_owned()]
                .into_iter()
                .chain(list(&accepts).iter().map(plain));
            format!(
                "{} takes messages from {}",
                target.world,
                Vec::from_iter(names).join(", ")
            )
        })
    }
}

impl Outbox {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let (Self::Show(target)
        | Self::Hold(target)
        | Self::Release(target)
        | Self::Retry(Failed { target, .. })
        | Self::Drop(Failed { target, .. })) = &self;
        let target = target.pinned()?;
        match &self {
            Self::Show(_) => {}
            Self::Hold(_) => _ = target.send_once(Request::put("outbox/hold", ""))?,
            Self::Release(_) => _ = target.send_once(Request::delete("outbox/hold"))?,
            Self::Retry(failed) => failed.order("retry", &target)?,
            Self::Drop(failed) => failed.order("drop", &target)?,
        }
        let mut answer = describe(&target)?;
        let is_call = |it: &Value| plain(&it["to"]).contains("://");
        answer["failing_calls"] = match list(&answer["queues"]).iter().any(is_call) {
            true => Status::failing_calls(target),
            false => json!([]),
        };
        output.show(&answer, || {
            let counts = [
                "held",
                "waiting",
                "failed",
                "delivered",
                "refused",
                "unknown",
                "received",
            ];
            let mut parts = vec![table(&counts, std::slice::from_ref(&answer["outbox"]))];
            for (part, last) in [("requests", "then"), ("failed", "error")] {
                let items = list(&answer[part]);
                parts.extend(
                    (!items.is_empty()).then(|| table(&["id", "to", "what", "value", last], items)),
                );
            }
            let failing = list(&answer["failing_calls"]);
            if !failing.is_empty() {
                parts.push(table(&["id", "to", "attempts", "error"], failing));
            }
            parts.join("\n\n")
        })
    }
}

/// Has a world take messages from every other.
pub(crate) fn accept_all(target: &Target) -> Result<()> {
    Ok(target.send_once(Request::put("senders/*", "")).map(drop)?)
}

impl Failed {
    /// Goes a page at a time, and stops at the first page in which one fails again.
    fn order(&self, verb: &str, target: &Target) -> Result<()> {
        let mut ids = self.ids.clone();
        loop {
            let request = Request::post(format!("outbox/{verb}"), json!({"ids": ids}).to_string());
            target.send_once(request.if_in_doubt(Repeat::Freely))?;
            let failed = describe(target)?["failed"].take();
            for it in list(&failed) {
                ensure!(
                    !ids.iter().any(|&id| it["id"] == id),
                    "{} failed again: {}",
                    it["id"],
                    plain(&it["error"])
                );
            }
            ids = list(&failed)
                .iter()
                .filter_map(|it| it["id"].as_u64())
                .collect();
            if !self.all || ids.is_empty() {
                return Ok(());
            }
        }
    }
}

impl Settings {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Set { named, value } => named.change("settings", Some(value), output),
            Self::Unset(named) => named.change("settings", None, output),
            Self::List(target) => show(&target, "settings", output),
        }
    }
}

impl Secrets {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Set(named) => {
                if io::stdin().is_terminal() {
                    eprintln!("paste the secret, and then press Enter and Ctrl-D");
                }
                let secret =
                    io::read_to_string(crate::text::decoded(io::stdin()).take(MAX_SECRET_BYTES))?;
                named.change("secrets", Some(secret), output)
            }
            Self::Unset(named) => named.change("secrets", None, output),
            Self::List(target) => show(&target, "secrets", output),
        }
    }
}

impl Webhooks {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Set {
                named,
                scheme,
                secret,
            } => {
                // Whoever gives the secret itself by mistake must not have it logged.
                let is_set = list(&describe(&named.target)?["secrets"])
                    .iter()
                    .any(|it| it["name"] == secret);
                ensure!(
                    is_set,
                    "--secret takes the name of a secret; set one first with `reprise secret set`"
                );
                let webhook = json!({"scheme": scheme, "secret": secret});
                named.change("webhooks", Some(webhook.to_string()), output)
            }
            Self::Unset(named) => named.change("webhooks", None, output),
            Self::List(target) => show(&target, "webhooks", output),
        }
    }
}
