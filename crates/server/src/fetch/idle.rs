//! The connections that are kept for later calls. A client bounds its own only for each host, and a pattern
//! allows any number of hosts. So each client here has one connection, and it is the clients that are counted.

use std::collections::VecDeque;

use parking_lot::Mutex;
use reqwest::Client;

/// An origin, and whether the operator has named its host in full.
pub(super) type Service = (String, bool);

pub(super) struct IdleClients {
    /// The one that was used last is at the back.
    kept: Mutex<VecDeque<(Service, Client)>>,
    most: usize,
}

impl IdleClients {
    pub(super) fn new(most: usize) -> Self {
        let kept = Mutex::default();
        Self { kept, most }
    }

    pub(super) fn take(&self, service: &Service) -> Option<Client> {
        let mut kept = self.kept.lock();
        let place = kept.iter().rposition(|it| it.0 == *service)?;
        kept.remove(place).map(|it| it.1)
    }

    pub(super) fn keep(&self, service: Service, client: Client) {
        let mut kept = self.kept.lock();
        kept.push_back((service, client));
        if kept.len() > self.most {
            kept.pop_front();
        }
    }
}
