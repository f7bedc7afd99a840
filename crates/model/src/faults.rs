//! What happens to machines, what operators do about it, and the fault model's count of harmed copies.

use reprise_types::membership::VoterId;

use crate::flaw::Flaw;
use crate::names::{Host, Hosts, LifeId};
use crate::state::{Image, Replica, State, Stored};

/// A way to lose data.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Harm {
    /// The disk is empty.
    Wipe,
    /// The copy of this one world is gone, and the rest of the disk is sound.
    LostCopy,
    /// The log is damaged, and none of its entries can be read.
    Damage,
    /// The disk is as in its image, and the node finds that out.
    NoticedRollback,
    /// The disk is as in its image, and the node takes that for a reboot.
    Rollback,
    /// An empty machine starts under this one's name, and both run on.
    EmptyTwin,
    /// So does a machine made from this one's image, with the same disk id.
    ClonedTwin,
    /// The machine is gone, and the operator declares it lost.
    Loss,
    /// The operator declares it lost, but it runs on, and those who have not been told answer it.
    FalseLoss,
}

impl State {
    /// The process starts again, with a good mark.
    pub(crate) fn restart(&mut self, host: Host) {
        let machine = &mut self[host];
        machine.copy = machine.copy.map(Replica::restarted);
        (machine.is_informed, machine.order_seen, machine.listing) = (false, 0, None);
        machine.claim = None;
    }

    pub(crate) fn reboot(&mut self, host: Host) {
        self.restart(host);
        self.draw_life(host, false);
        self.commit_own_change(host);
        let flaw = self.setup.flaw;
        let Some(copy) = &mut self[host].copy else {
            return;
        };
        match flaw {
            Some(Flaw::RebootForgetsVote) => copy.vote = None,
            Some(Flaw::RebootForgetsEpoch) if copy.epoch > copy.log.epoch() => {
                (copy.epoch, copy.vote) = (copy.log.epoch(), None);
            }
            Some(Flaw::RebootForgetsLog) => {
                let (epoch, vote) = (copy.epoch, copy.vote);
                *copy = Replica {
                    epoch,
                    vote,
                    ..Replica::new(copy.floor)
                };
            }
            _ => {}
        }
    }

    fn draw_life(&mut self, host: Host, is_new_disk: bool) {
        let name = self[host].life.name as usize;
        self.nonces[name] += 1;
        let nonce = self.nonces[name];
        let life = &mut self[host].life;
        life.nonce = nonce;
        if is_new_disk {
            life.disk = nonce;
        }
    }

    pub(crate) fn take_image(&mut self, host: Host) {
        let machine = &mut self[host];
        let copy = machine.copy.map(Replica::restarted).map(|copy| Stored {
            epoch: copy.epoch,
            vote: copy.vote,
            log: copy.log,
            commit: copy.commit,
            trimmed: copy.trimmed,
            floor: copy.floor,
        });
        machine.image = Image {
            life: machine.life,
            copy,
            has_note: false,
        };
    }

    fn boot_from(&mut self, host: Host, image: Image, is_new_disk: bool) {
        let is_founder = self.setup.is_directory && self.setup.founders().has(image.life.name);
        let founding = is_founder.then(|| Replica::new(self.directory.reported.prefix(0)));
        let copy = image.copy.map(|stored| Replica {
            epoch: stored.epoch,
            vote: stored.vote,
            log: stored.log,
            flushed: stored.log.len(),
            flushed_commit: stored.commit,
            trimmed: stored.trimmed,
            ..Replica::new(stored.floor)
        });
        let machine = &mut self[host];
        (machine.life, machine.copy) = (image.life, copy.or(founding));
        (machine.is_running, machine.is_harmed) = (true, true);
        self.restart(host);
        if is_new_disk || !self.has(Flaw::LifeSurvivesRollback) {
            self.draw_life(host, is_new_disk);
        }
        let has_note = image.has_note || self.has(Flaw::NoteNotLogged);
        self[host].claim = (has_note && !is_new_disk).then_some(image.life);
        self.commit_own_change(host);
    }

    /// The epoch, the vote and the snapshot are left, and the configuration serves as a floor.
    fn damaged(&self, host: Host) -> Option<Image> {
        let copy = self[host].copy?.restarted();
        let configuration = copy.committed().to_configuration();
        let is_later = configuration.last() > copy.floor.last();
        let stored = Stored {
            epoch: copy.epoch,
            vote: copy.vote,
            log: copy.log.prefix(copy.trimmed),
            commit: copy.trimmed,
            trimmed: copy.trimmed,
            floor: if is_later { configuration } else { copy.floor },
        };
        Some(Image {
            life: self[host].life,
            copy: Some(stored),
            has_note: false,
        })
    }

    pub(crate) fn harm(&mut self, host: Host, harm: Harm) -> Option<()> {
        let (life, image) = (self[host].life, self[host].image);
        let empty = Image {
            life: LifeId {
                incarnation: 0,
                ..life
            },
            ..Image::default()
        };
        let has_twin = self[Host::Twin].is_running;
        match harm {
            Harm::Wipe => self.boot_from(host, empty, true),
            _ if !self[host].is_running => return None,
            Harm::LostCopy => {
                let machine = &mut self[host];
                machine.copy.take()?;
                machine.life.incarnation += 1;
                machine.is_harmed = true;
            }
            Harm::Damage => self.boot_from(host, self.damaged(host)?, true),
            Harm::NoticedRollback => self.boot_from(host, image, true),
            // Peers would refuse a disk that has been declared lost.
            _ if self
                .lost
                .iter()
                .flatten()
                .any(|it| it.life().disk == image.life.life().disk) =>
            {
                return None;
            }
            Harm::Rollback => self.boot_from(host, image, false),
            Harm::EmptyTwin | Harm::ClonedTwin if has_twin => return None,
            Harm::EmptyTwin => self.boot_from(Host::Twin, empty, true),
            Harm::ClonedTwin => self.boot_from(Host::Twin, image, false),
            Harm::Loss | Harm::FalseLoss => {
                *self.lost.iter_mut().find(|it| it.is_none())? = Some(life);
                if harm == Harm::Loss {
                    let machine = &mut self[host];
                    (machine.copy, machine.is_running) = (None, false);
                }
                self.inform_all();
            }
        }
        Some(())
    }

    /// The operator says `node lost` again, for those who have restarted. That uses up the one harmed copy
    /// again, so no other may be harmed.
    pub(crate) fn repeat_loss(&mut self) -> Option<()> {
        let lost = self.lost.iter().flatten().last()?.name;
        self.harmed()
            .iter()
            .all(|it| it == lost)
            .then(|| self.inform_all())
    }

    /// The operator's `node lost` reaches every process.
    fn inform_all(&mut self) {
        for machine in &mut self.machines {
            machine.is_informed = machine.is_running;
        }
    }

    /// The nodes that the fault model counts as harmed.
    pub(crate) fn harmed(&self) -> Hosts {
        let reported = self.directory.reported.configuration();
        let is_replaced = |lost: &&LifeId| {
            let disk = lost.life().disk;
            let runs_on = self[lost.name].is_running && self[lost.name].life.disk == lost.disk;
            let mut seats = reported
                .lives()
                .chain(self.history.committed.configuration().lives());
            !runs_on
                && self.directory.is_carried_out()
                && seats.all(|seat| seat.disk != disk && seat != VoterId::unknown(lost.name.node()))
        };
        let lost = self.lost.iter().flatten().filter(|it| !is_replaced(it));
        let harmed = self.machines.iter().filter(|it| it.is_harmed);
        lost.copied()
            .chain(harmed.map(|it| it.life))
            .map(|it| it.name)
            .collect()
    }

    /// A harmed copy has caught up once it has durably applied a configuration, not joint, that seats its
    /// present life, or once it has been dropped. A twin never has.
    pub(crate) fn note_catching_up(&mut self) {
        for host in Host::ALL {
            let machine = &self[host];
            if !machine.is_harmed || host == Host::Twin {
                continue;
            }
            let has_caught_up = match &machine.copy {
                Some(copy) => {
                    let known = copy
                        .log
                        .prefix(copy.applied.min(copy.flushed_commit))
                        .configuration();
                    let is_seated = known.voters.of(host.node()) == Some(machine.life.life());
                    is_seated && !known.is_joint() && !self.has(Flaw::LifeSurvivesRollback)
                }
                None => !self.directory.involved.has(host),
            };
            self[host].is_harmed = !has_caught_up;
        }
    }
}
