//! The peers that this node should be connected to, and when and where to dial each.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};

use reprise_types::{Moment, NodeId};

use crate::limits;

#[derive(Default)]
pub(super) struct Contacts(BTreeMap<NodeId, Contact>);

struct Contact {
    hosts: Vec<String>,
    addresses: Vec<SocketAddr>,
    /// Each dial goes to the next of them.
    dials: usize,
    /// A name may take seconds to look up, which the replicator's thread cannot spare.
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
    look_up_at: Moment,
    /// When it last had a link, or was first wanted.
    linked_at: Moment,
}

impl Contacts {
    pub(super) fn replace(&mut self, peers: Vec<(NodeId, String)>, now: Moment) {
        let mut old = std::mem::take(&mut self.0);
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        for (node, host) in peers {
            hosts.entry(node).or_default().push(host);
        }
        for (node, hosts) in hosts {
            let known = old.remove(&node).filter(|contact| contact.hosts == hosts);
            let contact = known.unwrap_or_else(|| Contact {
                addresses: hosts.iter().filter_map(|it| it.parse().ok()).collect(),
                dials: 0,
                hosts,
                lookup: None,
                look_up_at: now,
                linked_at: now,
            });
            self.0.insert(node, contact);
        }
    }

    pub(super) fn contains(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    /// Those to dial now. Both ends may want a link, so the one with the lower id waits a little.
    pub(super) fn due(
        &mut self,
        own: NodeId,
        is_linked: impl Fn(NodeId) -> bool,
        now: Moment,
    ) -> Vec<(NodeId, SocketAddr)> {
        let mut due = Vec::new();
        for (&node, contact) in &mut self.0 {
            if is_linked(node) {
                contact.linked_at = now;
            } else if node < own || now >= contact.linked_at + limits::DIAL_DEFERENCE {
                due.extend(contact.find(now).map(|address| (node, address)));
            }
        }
        due
    }
}

impl Contact {
    /// A name is looked up again for as long as it leads nowhere, since its machine may have moved.
    fn find(&mut self, now: Moment) -> Option<SocketAddr> {
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished())
            && let Ok(mut found) = lookup.join()
            && !found.is_empty()
        {
            // A resolver may shuffle them, which could keep one from ever having its turn.
            found.sort_unstable();
            self.addresses = found;
        }
        let is_name = self
            .hosts
            .iter()
            .any(|it| it.parse::<SocketAddr>().is_err());
        if is_name && self.lookup.is_none() && now >= self.look_up_at {
            self.look_up_at = now + limits::LOOKUP_INTERVAL;
            let hosts = self.hosts.clone().into_iter();
            let look_up = || {
                hosts
                    .flat_map(|it| it.to_socket_addrs())
                    .flatten()
                    .collect()
            };
            self.lookup = thread::Builder::new().spawn(look_up).ok();
        }
        let place = self.dials.checked_rem(self.addresses.len())?;
        self.dials += 1;
        Some(self.addresses[place])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_addresses_of_a_name_are_dialled_in_turn() {
        let (mut contacts, peer) = (Contacts::default(), NodeId(1));
        let [first, second] =
            ["[::1]:1", "127.0.0.1:1"].map(|it| it.parse::<SocketAddr>().unwrap());
        contacts.replace(vec![(peer, first.to_string())], Moment(0));
        contacts.0.get_mut(&peer).unwrap().addresses.push(second);

        let dialled = [(); 3].map(|()| contacts.due(NodeId(2), |_| false, Moment(0))[0].1);
        assert_eq!(dialled, [first, second, first]);
    }
}
