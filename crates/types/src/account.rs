//! What a game may learn of a player whom the studio has vouched for.

use std::sync::Arc;

use crate::{Data, Field, Identity, Malformed, Reader, Schema, Trigger, Type};

/// What a player's token said when they signed in. Logs hold it packed, so its fields never change.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// The token's `iss`.
    pub issuer: String,
    /// The token's `sub`.
    pub subject: String,
    /// The claims that the cluster passes on, each as a name and a value. A list gives a pair for each item.
    pub claims: Vec<(String, String)>,
    /// The guest whose token the player showed too. The game decides what they inherit from that guest.
    pub guest: Option<Identity>,
}

impl Account {
    /// The claim with this name, or its first item if it is a list.
    pub fn claim(&self, name: &str) -> Option<&str> {
        self.claims.iter().find(|it| it.0 == name).map(|it| &*it.1)
    }

    /// One text of it, as a host gives it to a module: the issuer, the subject, the guest or an empty text,
    /// and then each claim's name and value.
    pub fn part(self, number: u16) -> Option<String> {
        let guest = self.guest.map(|it| it.to_string()).unwrap_or_default();
        let claims = self.claims.into_iter().flat_map(<[String; 2]>::from);
        [self.issuer, self.subject, guest]
            .into_iter()
            .chain(claims)
            .nth(number.into())
    }

    /// The reverse of [`part`](Self::part).
    pub fn from_parts(mut parts: impl Iterator<Item = String>) -> Option<Self> {
        Some(Self {
            issuer: parts.next()?,
            subject: parts.next()?,
            guest: Identity::parse(&parts.next()?),
            claims: std::iter::from_fn(|| Some((parts.next()?, parts.next()?))).collect(),
        })
    }
}

impl Data for Account {
    fn ty() -> Type {
        let text = |name| Field::new(name, Type::String);
        let claim = Type::Struct(vec![text("name"), text("value")]);
        Type::Struct(vec![
            text("issuer"),
            text("subject"),
            Field::new("claims", Type::List(Box::new(claim))),
            Field::new("guest", Option::<Identity>::ty()),
        ])
    }

    fn pack(&self, out: &mut Vec<u8>) {
        self.issuer.pack(out);
        self.subject.pack(out);
        self.claims.pack(out);
        self.guest.pack(out);
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (issuer, subject, claims, guest) = Data::unpack(reader)?;
        Ok(Self {
            issuer,
            subject,
            claims,
            guest,
        })
    }
}

impl Schema {
    /// As clients are told it. None can call `connect`, and older ones take its parameter for a fault.
    /// Nor does the clients' protocol have the triggers of the outside, so those pass as the owner's.
    pub fn for_clients(self: &Arc<Self>) -> Arc<Self> {
        let mut schema = self.clone();
        if let Some(connect) = self.reducer_for(Trigger::Connect)
            && self.connect_takes_account()
        {
            Arc::make_mut(&mut schema).reducers[usize::from(connect.0)]
                .parameters
                .clear();
        }
        for (place, reducer) in self.reducers.iter().enumerate() {
            if let Trigger::Message | Trigger::Outcome | Trigger::Webhook = reducer.trigger {
                Arc::make_mut(&mut schema).reducers[place].trigger = Trigger::Owner;
            }
        }
        schema
    }

    /// Whether its `connect` takes the player's account. Only then are accounts logged.
    pub fn connect_takes_account(&self) -> bool {
        self.reducer_for(Trigger::Connect)
            .is_some_and(|it| !self.reducer(it).parameters.is_empty())
    }
}
