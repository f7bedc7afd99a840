//! Where the directory's other voters are, in a file of its own.
//!
//! Addresses come from the directory. But if damage leaves every copy of that without a state, its voters
//! must find each other before they can mend it. The file is only a hint, and any directory snapshot overrides it.

use std::io;
use std::sync::Arc;

use reprise_actor::{Effect, Pending};
use reprise_types::{NodeId, WorldId};
use reprise_wal::Folder;

const NAME: &str = "directory-voters";
const NEW_NAME: &str = "directory-voters.new";

type Addresses = Vec<(NodeId, String)>;

#[derive(Default)]
pub(crate) struct AddressFile {
    /// What it holds, or has last been given.
    addresses: Addresses,
    /// Reads or writes it, and gives what it then holds.
    job: Option<Pending<Addresses>>,
}

impl AddressFile {
    pub(crate) fn load(&mut self, folder: Arc<dyn Folder>, effects: &mut Vec<Effect>) {
        self.spawn(move || read(&*folder).unwrap_or_default(), effects);
    }

    /// What it holds, if a job has just ended.
    pub(crate) fn poll(&mut self) -> Option<&Addresses> {
        self.addresses = self.job.as_ref()?.take()?;
        self.job = None;
        Some(&self.addresses)
    }

    /// Call it again when [`poll`](Self::poll) gives something, since it runs one job at a time.
    pub(crate) fn save(
        &mut self,
        addresses: Addresses,
        folder: Arc<dyn Folder>,
        effects: &mut Vec<Effect>,
    ) {
        if self.job.is_none() && addresses != self.addresses {
            let save = move || {
                // If the disk has no room, the next start tries again.
                let _ = write(&*folder, &addresses);
                addresses
            };
            self.spawn(save, effects);
        }
    }

    fn spawn(
        &mut self,
        work: impl FnOnce() -> Addresses + Send + 'static,
        effects: &mut Vec<Effect>,
    ) {
        let (job, promise) = Pending::new(WorldId::DIRECTORY);
        effects.push(Effect::job("keep addresses", || promise.keep(work())));
        self.job = Some(job);
    }
}

fn read(folder: &dyn Folder) -> io::Result<Addresses> {
    let file = folder.open(NAME)?;
    let mut bytes = vec![0; file.len()? as usize];
    file.read_at(0, &mut bytes)?;
    let parse = |line: &str| {
        let (id, address) = line.split_once(' ')?;
        Some((NodeId(id.parse().ok()?), address.to_owned()))
    };
    let text = String::from_utf8_lossy(&bytes);
    Ok(text.lines().filter_map(parse).collect())
}

fn write(folder: &dyn Folder, addresses: &Addresses) -> io::Result<()> {
    let line = |(id, address): &(NodeId, String)| format!("{id} {address}\n");
    let file = folder.create(NEW_NAME)?;
    file.write_at(0, String::from_iter(addresses.iter().map(line)).as_bytes())?;
    file.sync()?;
    folder.rename(NEW_NAME, NAME)?;
    folder.sync()
}
