//! The steps from one state to the next, and the budget that bounds them.

use crate::changes::Aim;
use crate::directory::Listing;
use crate::faults::Harm;
use crate::names::{Host, Hosts};
use crate::quorum::Prefer;
use crate::state::{Role, State};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Stand(Host),
    /// A candidate's or primary's request arrives, without so many of its last entries.
    Send(Host, Host, u8),
    /// The same is sent, and stays in the network.
    Delay(Host, Host),
    Deliver(usize),
    Win(Host, Prefer),
    Write(Host),
    Commit(Host, Prefer),
    Flush(Host),
    Apply(Host),
    Trim(Host),
    /// The second fetches the first's snapshot.
    Install(Host, Host),
    /// The second learns the first's commit index from a pre-vote.
    PreVote(Host, Host),
    /// The first says hello to the second.
    Hello(Host, Host),
    EnterJoint(Host, Aim, Prefer),
    Report(Host),
    Order(Hosts),
    /// A node reads the directory, and acts on it at once unless listings are slow.
    List(Host),
    Obey(Host),
    /// A node restarts, and acts on the first listing that there was.
    ObeyStale(Host),
    Restart(Host),
    Reboot(Host),
    /// A node leaves a note and reboots, with or without an image of its disk being taken in between.
    CleanReboot(Host, bool),
    SpendNote(Host),
    TakeImage(Host),
    Harm(Host, Harm),
    RepeatLoss,
    /// The operator accepts a loss at a copy, whose listing has these voters.
    AcceptLoss(Host, Hosts),
    Settle(Hosts),
}

/// How many more steps of each kind there may be. The kinds that are not here are unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(crate) struct Budget {
    pub(crate) elections: u8,
    pub(crate) writes: u8,
    pub(crate) changes: u8,
    pub(crate) delays: u8,
    pub(crate) trims: u8,
    pub(crate) orders: u8,
    pub(crate) restarts: u8,
    pub(crate) reboots: u8,
    pub(crate) notes: u8,
    pub(crate) images: u8,
    pub(crate) harms: u8,
    pub(crate) acceptances: u8,
    pub(crate) settles: u8,
}

macro_rules! allow {
    ($($kind:ident),*) => {$(
        pub(crate) const fn $kind(self, $kind: u8) -> Self {
            Self { $kind, ..self }
        }
    )*};
}

impl Budget {
    allow!(elections, writes, changes, delays, trims, orders);
    allow!(
        restarts,
        reboots,
        notes,
        images,
        harms,
        acceptances,
        settles
    );

    pub(crate) const NONE: Self = Self {
        elections: 0,
        writes: 0,
        changes: 0,
        delays: 0,
        trims: 0,
        orders: 0,
        restarts: 0,
        reboots: 0,
        notes: 0,
        images: 0,
        harms: 0,
        acceptances: 0,
        settles: 0,
    };

    pub(crate) fn left_for(&mut self, action: Action) -> Option<&mut u8> {
        Some(match action {
            Action::Stand(_) => &mut self.elections,
            Action::Write(_) => &mut self.writes,
            Action::EnterJoint(..) => &mut self.changes,
            Action::Delay(..) => &mut self.delays,
            Action::Trim(_) => &mut self.trims,
            Action::Order(_) => &mut self.orders,
            Action::Restart(_) | Action::ObeyStale(_) => &mut self.restarts,
            Action::Reboot(_) => &mut self.reboots,
            Action::CleanReboot(..) => &mut self.notes,
            Action::TakeImage(_) => &mut self.images,
            Action::Harm(..) => &mut self.harms,
            Action::AcceptLoss(..) => &mut self.acceptances,
            Action::Settle(_) => &mut self.settles,
            _ => return None,
        })
    }
}

impl State {
    /// Takes a step, if it is possible.
    pub(crate) fn step(&mut self, action: Action) -> Option<()> {
        self.perform(action)?;
        for host in self.copies().iter() {
            if !self.setup.slow_disks {
                self.flush(host);
            }
            if !self.setup.slow_apply {
                self.apply(host);
            }
            self.follow_through(host);
            if !self.setup.slow_disks {
                self.flush(host);
            }
        }
        self.note_catching_up();
        Some(())
    }

    fn perform(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Stand(host) => self.stand(host)?,
            Action::Send(from, to, withheld) => self.send(from, to, withheld)?,
            Action::Delay(from, to) => {
                let message = self.request(from, to, 0);
                *self.delayed.iter_mut().find(|it| it.is_none())? = Some(message?);
            }
            Action::Deliver(slot) => {
                let message = self.delayed[slot].take()?;
                self.deliver(message)?;
            }
            Action::Win(host, prefer) => self.win(host, prefer)?,
            Action::Write(host) if self.copy(host).role != Role::Primary => return None,
            Action::Write(host) => self.append(host, None),
            Action::Commit(host, prefer) => self.commit(host, prefer)?,
            Action::Flush(host) => self.flush(host),
            Action::Apply(host) => self.apply(host),
            Action::Trim(host) => self.trim(host)?,
            Action::Install(from, to) => self.install_snapshot(from, to)?,
            Action::PreVote(from, to) => self.learn_commit(to, self.copy(from).committed()),
            Action::Hello(from, to) => self.hear_hello(from, to),
            Action::EnterJoint(host, aim, prefer) => self.enter_joint(host, aim, prefer)?,
            Action::Report(host) => self.report(host)?,
            Action::Order(target) => self.order(target)?,
            Action::List(host) if self.setup.slow_listings => {
                self[host].listing = Some(self.directory)
            }
            Action::List(host) => self.obey(host, self.directory),
            Action::Obey(host) => self.obey(host, self[host].listing?),
            Action::ObeyStale(host) => {
                self.restart(host);
                self.obey(host, Listing::first(self.directory.reported));
            }
            Action::Restart(host) => {
                self.restart(host);
                self.commit_own_change(host);
            }
            Action::Reboot(host) => self.reboot(host),
            Action::CleanReboot(host, is_imaged) => self.reboot_cleanly(host, is_imaged),
            Action::SpendNote(host) => self.spend_note(host)?,
            Action::TakeImage(host) => self.take_image(host),
            Action::Harm(host, harm) => self.harm(host, harm)?,
            Action::RepeatLoss => self.repeat_loss()?,
            Action::AcceptLoss(host, listed) => self.accept_loss(host, listed)?,
            Action::Settle(group) => self.settle(group)?,
        }
        Some(())
    }
}
