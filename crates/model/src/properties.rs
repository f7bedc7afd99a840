//! What must hold in every state.

use reprise_replication::rules;
use reprise_types::NodeId;
use reprise_types::membership::{Configuration, Seats};

use crate::flaw::Flaw;
use crate::names::{Host, Hosts};
use crate::state::{Role, State, Variant};

impl State {
    /// Whether all that is committed is on two disks, counting those that have been harmed since.
    pub(crate) fn is_on_two_disks(&self) -> bool {
        let committed = self.history.committed;
        let holds = |&host: &Host| {
            self.copy(host)
                .log
                .prefix(self.copy(host).flushed)
                .starts_with(committed)
        };
        let holders: Hosts = self.copies().iter().filter(holds).collect();
        committed.len() == 0 || holders.union(self.harmed()).len() >= self.holders()
    }

    /// Whether every read that could start now, and be confirmed, would see all that is committed. A life's
    /// epoch only rises, so whoever could confirm it later could confirm it now.
    pub(crate) fn are_reads_fresh(&self) -> bool {
        self.copies().iter().all(|host| {
            let copy = self.copy(host);
            let may_read = copy.role == Role::Primary
                && (copy.has_committed_in_epoch() || self.has(Flaw::ReadBeforeOwnCommit));
            !may_read
                || self.history.is_void(copy.epoch)
                || copy.commit >= self.history.committed.len()
                || !self.could_confirm_read(host)
        })
    }

    fn could_confirm_read(&self, host: Host) -> bool {
        let (configuration, epoch) = (self.configuration(host), self.copy(host).epoch);
        let followers = self
            .copies()
            .iter()
            .filter(|&it| self.copy(it).epoch <= epoch);
        let lives = followers.map(|it| self[it].life.life());
        if self.setup.variant == Variant::B {
            let agrees = |node| lives.clone().find(|life| life.node == node);
            return rules::is_quorum(configuration, &[], agrees);
        }
        let has_majority = |seats: &Seats| {
            let confirms = |seat: &_| {
                lives
                    .clone()
                    .any(|it| it == *seat || it.node == seat.node && self.has(Flaw::ReadByNames))
            };
            seats.is_empty() || seats.lives().filter(confirms).count() >= seats.majority()
        };
        has_majority(&configuration.voters) && has_majority(&configuration.outgoing)
    }

    /// Whether a write can be committed by every group that is owed progress.
    pub(crate) fn can_progress(&self) -> bool {
        self.stuck_group().is_none()
    }

    pub(crate) fn stuck_group(&self) -> Option<Hosts> {
        let is_stuck = |state: &State, group| { *state }.settle(group).is_none();
        if let Some(group) = self
            .groups()
            .find(|&it| !self.is_loss_accepted && self.is_owed(it) && is_stuck(self, it))
        {
            return Some(group);
        }
        // Inside the fault model, progress is always owed once everything is up and has read the directory.
        let mut whole = *self;
        for host in Host::ALL.into_iter().filter(|&it| self[it].is_running) {
            whole.obey(host, self.directory);
        }
        let everyone: Hosts = whole
            .copies()
            .iter()
            .filter(|&it| it != Host::Twin)
            .collect();
        // A survey waits until whoever leads or stands in vain has given up.
        if self.setup.has_one_seat() && whole.settle(everyone).is_some() {
            return None;
        }
        // Beyond it, progress is owed once the operator has accepted the loss, again if need be.
        let accepting = |state: &State| {
            let after = |host| {
                let mut state = *state;
                (state.accept_loss(host, self.directory.voters())).map(|()| state)
            };
            Vec::from_iter(everyone.iter().filter_map(after))
        };
        let revives = |mut state: State| {
            state.settle(everyone).is_some()
                || accepting(&state).iter().any(|it| !is_stuck(it, everyone))
        };
        let is_owed = self.lost[0].is_none();
        (is_owed && is_stuck(&whole, everyone) && !accepting(&whole).into_iter().any(revives))
            .then_some(everyone)
    }

    /// Progress is owed to a group that is a quorum of the configuration that the directory has heard of,
    /// and of each later one that is committed or that the group might commit.
    fn is_owed(&self, group: Hosts) -> bool {
        let is_informed = group.iter().all(|it| self[it].is_informed);
        let lost = self.lost.iter().flatten().filter(|_| is_informed);
        let disks: Vec<_> = lost.map(|it| it.life().disk).collect();
        let lives = group.iter().map(|it| self[it].life.life());
        let agrees = |node: NodeId| lives.clone().find(|life| life.node == node);

        let since = self.directory.reported.last();
        let is_current = |it: &&Configuration| it.at >= since;
        let logs = group
            .iter()
            .map(|it| self.copy(it).log)
            .chain([self.history.committed]);
        let mut possible = logs.flat_map(|log| log.configurations().take_while(is_current));
        let successions = self.successions();
        possible.all(|it| rules::is_quorum(&rules::with_heirs(it, &successions), &disks, agrees))
    }
}
