//! The worlds behind the TypeScript SDK's `TestWorld`. Each is one of the Rust test kit's.
//!
//! A request is a line of JSON on standard input, and its answer a line on standard output. The other
//! end is `sdk/typescript-module/src/testing.ts`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use reprise_testing::TestWorld;
use reprise_types::{Account, Bytes, Data, Identity, Malformed, Reader, TableId, Type, json};
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

/// JavaScript's numbers hold every integer up to this.
const MAX_SAFE_INTEGER: u128 = (1 << 53) - 1;

#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
enum Request {
    Start { name: String, path: PathBuf },
    Deliver { worlds: Vec<usize> },
    Act { world: usize, action: Action },
}

/// Each is the method of [`TestWorld`] with the same name.
#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
enum Action {
    Upgrade {
        path: PathBuf,
        destroy: Vec<String>,
    },
    Call(Call),
    Connect {
        player: String,
    },
    SignIn {
        player: String,
        account: Value,
    },
    Disconnect {
        player: String,
    },
    IsConnected {
        player: String,
    },
    Wait {
        micros: u64,
    },
    SetSeed {
        seed: u64,
    },
    CheckInvariants,
    Rows {
        table: String,
    },
    Events {
        table: String,
    },
    FailedTimers {
        table: String,
    },
    RetryFailedTimers,
    Logs,
    #[serde(untagged)]
    Outside(super::test_outside::OutsideAction),
}

#[derive(Deserialize)]
struct Call {
    caller: String,
    reducer: String,
    /// The text of a JSON object.
    arguments: String,
}

#[derive(Default)]
struct Server {
    worlds: Vec<TestWorld>,
    modules: Modules,
}

/// The modules that have been built, by their folders.
#[derive(Default)]
struct Modules(BTreeMap<PathBuf, NamedTempFile>);

/// Answers requests until the tests' process ends.
pub(super) fn serve() -> Result<()> {
    // The test kit panics at a mistake in a test. That becomes the answer, and is not printed.
    panic::set_hook(Box::new(|_| {}));
    let mut server = Server::default();
    for line in io::stdin().lines() {
        let line = line?;
        let answer = panic::catch_unwind(AssertUnwindSafe(|| server.answer(&line)));
        let answer = answer.unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref::<&str>().copied());
            Err(anyhow!("{}", text.unwrap_or("the test kit failed")))
        });
        let answer = answer.unwrap_or_else(|error| json!({"error": format!("{error:#}")}));
        writeln!(io::stdout(), "{answer}")?;
    }
    Ok(())
}

impl Server {
    fn answer(&mut self, line: &str) -> Result<Value> {
        let (world, action) = match serde_json::from_str(line)? {
            Request::Act { world, action } => (&mut self.worlds[world], action),
            Request::Deliver { worlds } => {
                let named = self
                    .worlds
                    .iter_mut()
                    .enumerate()
                    .filter(|it| worlds.contains(&it.0));
                return Ok(json!({"value": reprise_testing::deliver(named.map(|it| it.1))}));
            }
            Request::Start { name, path } => {
                self.worlds
                    .push(TestWorld::named(&name, self.modules.built(path)?));
                return Ok(json!({"value": self.worlds.len() - 1}));
            }
        };
        let value = match action {
            Action::Call(call) => return call.make(world),
            Action::Outside(action) => return Ok(action.take(world)),
            Action::Upgrade { path, destroy } => {
                let destroy = Vec::from_iter(destroy.iter().map(String::as_str));
                let upgraded = world.upgrade(self.modules.built(path)?, &destroy);
                json!(upgraded.map_err(anyhow::Error::msg)?)
            }
            Action::Connect { player } => json!(world.connect(identity(&player)?)?),
            Action::SignIn { player, account } => {
                json!(world.sign_in(identity(&player)?, read_account(&account)?))
            }
            Action::Disconnect { player } => json!(world.disconnect(identity(&player)?)),
            Action::IsConnected { player } => json!(world.is_connected(identity(&player)?)),
            Action::Wait { micros } => json!(world.wait(Duration::from_micros(micros))),
            Action::SetSeed { seed } => json!(world.set_seed(seed.into())),
            Action::CheckInvariants => json!(world.check_invariants()),
            Action::Rows { table } => {
                let (id, ty) = find_table(world, &table)?;
                let rows = world.state().tables().rows(id);
                rows.map(|row| show(&ty, row)).collect::<Result<_>>()?
            }
            Action::Events { table } => {
                let (id, ty) = find_table(world, &table)?;
                let events = world.packed_events(id);
                events.map(|row| show(&ty, row)).collect::<Result<_>>()?
            }
            Action::FailedTimers { table } => {
                let (_, ty) = find_table(world, &table)?;
                let timers = world.packed_failed_timers(&table).map(|(row, it)| {
                    Ok(json!({"row": show(&ty, row)?, "kind": it.kind, "message": it.message}))
                });
                timers.collect::<Result<_>>()?
            }
            Action::RetryFailedTimers => {
                json!(world.retry_failed_timers().map_err(anyhow::Error::msg)?)
            }
            Action::Logs => (world.logs().iter())
                .map(|it| json!({"level": it.level, "reducer": it.reducer, "message": it.message}))
                .collect(),
        };
        Ok(json!({ "value": value }))
    }
}

impl Modules {
    /// The file that holds a module. A release keeps its own name, by which the test kit knows it for one.
    fn built(&mut self, path: PathBuf) -> Result<PathBuf> {
        if path.is_file() {
            return Ok(path);
        }
        if !self.0.contains_key(&path) {
            let mut file = NamedTempFile::new()?;
            file.write_all(&reprise_builder::read_module(&path)?)?;
            self.0.insert(path.clone(), file);
        }
        Ok(self.0[&path].path().to_owned())
    }
}

impl Call {
    fn make(self, world: &mut TestWorld) -> Result<Value> {
        let (caller, schema) = (
            identity(&self.caller)?,
            world.state().tables().schema().clone(),
        );
        let reducer = schema.reducer(schema.callable(&self.reducer, caller)?);
        let arguments = json::pack_arguments_text(reducer, self.arguments.as_bytes())?;
        Ok(
            match world.attempt(caller, &self.reducer, Packed(arguments)) {
                Ok(value) => json!({"value": show(&reducer.returns, &value)?}),
                Err(failure) => json!({ "failure": failure }),
            },
        )
    }
}

/// Arguments that are already packed.
struct Packed(Bytes);

impl Data for Packed {
    fn ty() -> Type {
        Type::UNIT
    }

    fn pack(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0);
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let rest = reader.take(reader.rest().len())?;
        Ok(Self(Bytes::copy_from_slice(rest)))
    }
}

fn identity(digits: &str) -> Result<Identity> {
    let number = u128::from_str_radix(digits, 16).map(Identity);
    number.with_context(|| format!("`{digits}` is not an identity; make one with `testPlayer`"))
}

fn read_account(account: &Value) -> Result<Account> {
    let (ty, mut packed) = (Account::ty(), Vec::new());
    let value = json::to_value(&ty, account).map_err(anyhow::Error::msg)?;
    value.pack(&ty, &mut packed)?;
    Ok(Account::from_packed(&packed)?)
}

fn find_table(world: &TestWorld, name: &str) -> Result<(TableId, Type)> {
    let schema = world.state().tables().schema();
    let id = schema.table_id(name);
    let id = id.with_context(|| format!("the world has no table `{name}`"))?;
    Ok((id, Type::Struct(schema.table(id).columns.clone())))
}

fn show(ty: &Type, packed: &[u8]) -> Result<Value> {
    let mut value = json::from_packed(ty, packed)?;
    quote_large_integers(&mut value);
    Ok(value)
}

/// `JSON.parse` would round them.
fn quote_large_integers(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(quote_large_integers),
        Value::Object(fields) => fields.values_mut().for_each(quote_large_integers),
        Value::Number(number)
            if (number.as_i128()).is_some_and(|it| it.unsigned_abs() > MAX_SAFE_INTEGER) =>
        {
            *value = number.to_string().into();
        }
        _ => {}
    }
}
