//! What the examples do in place of a gateway.

use reprise_types::input::{Input, Invocation, Origin};
use reprise_types::{BootId, Data, NodeId, SessionId, Signature};
use reprise_world::{NoticeBody, Output, World};

/// Gives each call its reducer's signature.
#[derive(Default)]
pub(crate) struct Signer(Vec<Signature>);

impl Signer {
    pub(crate) fn sign(&mut self, world: &World, inputs: &mut [Input]) {
        let schema = world.tables().schema();
        if self.0.is_empty() {
            self.0 = schema.signatures();
        }
        for input in inputs {
            if let Input::Call(call) = input {
                call.invocation = call.invocation.take().map(|it| {
                    let reducer = schema.reducer_id(&it.reducer).unwrap();
                    it.signed(self.0[usize::from(reducer.0)])
                });
            }
        }
    }
}

/// The file that `MODULE` names, such as a build of the same rules in TypeScript, or else the example.
pub(crate) fn module(example: &str) -> Vec<u8> {
    match std::env::var_os("MODULE") {
        Some(file) => std::fs::read(file).unwrap(),
        None => reprise_builder::bundled_module(example).unwrap(),
    }
}

pub(crate) fn origin(ticket: usize) -> Origin {
    Origin {
        node: NodeId(1),
        boot: BootId(1),
        ticket: ticket as u64,
    }
}

pub(crate) fn invocation(reducer: &str, arguments: impl Data) -> Invocation {
    Invocation {
        reducer: reducer.into(),
        arguments: arguments.to_packed().into(),
    }
}

/// The session that an entry has opened.
pub(crate) fn attached(out: &Output) -> SessionId {
    let session = out.notices.iter().find_map(|it| match it.body {
        NoticeBody::Attached { session, .. } => Some(session),
        _ => None,
    });
    session.unwrap()
}
