//! What a test needs to make an actor by itself.

use std::io;
use std::sync::Arc;

use reprise_actor::{Actor, Config, CrashRecord, Effect, Leads, Now, Process, Reach, Tuning};
use reprise_auth::Authenticator;
use reprise_node::Node;
use reprise_sandbox::{Compilation, Runtime};
use reprise_types::whereabouts::Place;
use reprise_types::{ClusterId, NodeId, Revision, WorldId};
use reprise_wal::{File, Folder};

/// Starts a node, for what it gives to its first executor.
pub(crate) fn process(tuning: Tuning, now: Now) -> Arc<Process> {
    let mut config = Config {
        cluster: ClusterId(1),
        node: NodeId(1),
        name: "a".into(),
        founders: Vec::new(),
        remembers_founding: false,
        peer_address: None,
        machine: Default::default(),
        auth: Authenticator {
            secret: [0; 32],
            admin_token: "admin".into(),
            also_accepted: None,
            former_sealing_keys: Vec::new(),
            sign_in: Default::default(),
        },
        contacts: Vec::new(),
        gateways: 1,
        view_actors: 1,
        archiving: None,
        allowed_http: Vec::new(),
        tuning,
    };
    config.machine.revision = Revision::NEWEST;
    let runtime = Runtime::new(Compilation::Serial).unwrap();
    let (log, disk) = (Default::default(), Arc::new(Diskless::default()));
    let mut node = Node::start(config, log, runtime, disk.clone(), disk, [0; 32], now);

    let mut effects = Vec::new();
    node.replicator.poll(now, &mut effects);
    let process = effects.into_iter().find_map(|effect| match effect {
        Effect::StartExecutor(_, process) => Some(process),
        _ => None,
    });
    process.unwrap()
}

/// No such actor uses a file.
#[derive(Default)]
struct Diskless(Reach);

impl CrashRecord for Diskless {
    fn aborts(&self) -> &[(WorldId, Place)] {
        &[]
    }

    fn reach(&self, _: WorldId) -> &Reach {
        &self.0
    }

    fn leads(&self) -> Option<Leads> {
        None
    }

    fn note_leads(&self, _: Leads) {}

    fn last_time(&self) -> Option<reprise_types::Timestamp> {
        None
    }

    fn note_time(&self, _: reprise_types::Timestamp) {}
}

impl Folder for Diskless {
    fn create(&self, _: &str) -> io::Result<Box<dyn File>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.create(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }

    fn rename(&self, from: &str, _: &str) -> io::Result<()> {
        self.remove(from)
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
