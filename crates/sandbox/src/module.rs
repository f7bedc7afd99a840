//! A module that is ready to run: compiled, prepared and described.

use std::sync::Arc;

use reprise_store::{Store, Tables};
use reprise_types::input::Invocation;
use reprise_types::limits::MAX_PATCHED_COLUMNS;
use reprise_types::line_table::LineTable;
use reprise_types::upgrade::{Declarations, Heritage, Version};
use reprise_types::{
    Bytes, Failure, FailureKind, Features, Reducer, ReducerId, Revision, Schema, Signature,
    Trigger, abi, wire,
};
use wasmtime::{InstancePre, Linker, Trap};

use crate::host::Host;
use crate::image::Image;
use crate::limits::{LOAD_BUDGET_US, PAGE_BYTES};
use crate::machine::Machine;
use crate::profiler::Sampling;
use crate::resources::Resources;
use crate::spares::Spares;
use crate::{HostFault, LoadError, deep, price, script};

/// A published module, shared by all the worlds that run it.
pub struct Module {
    hash: [u8; 32],
    /// They have its schema, and no rows.
    empty_tables: Tables,
    /// What a gateway calls each reducer in the log, if anyone may call it.
    open_names: Vec<(String, ReducerId)>,
    schema_hash: [u8; 32],
    declarations: Arc<Declarations>,
    linked: InstancePre<Host>,
    deep_linker: Arc<Linker<Host>>,
    image: Image,
    prepared_bytes: usize,
    pub(crate) resources: Resources,
    fits_the_stack: bool,
    vocabulary: Box<[u8]>,
    /// The frames and names of its line table.
    pub(crate) lines: LineTable,
    /// Only a profiler's runtime gives it this.
    pub(crate) sampling: Option<Box<Sampling>>,
    pub(crate) spares: Spares,
}

/// A module's machine code. Its clones share it.
#[derive(Clone)]
pub(crate) struct Compiled {
    pub(crate) code: wasmtime::Module,
    /// Whether no frame takes more of the native stack than it is counted as.
    pub(crate) has_true_weights: bool,
    pub(crate) resources: Resources,
}

/// About the most that a byte of a packed schema takes once it has been read.
const MEMORY_PER_SCHEMA_BYTE: usize = 32;

impl Module {
    pub(crate) fn build(
        linker: &Linker<Host>,
        deep_linker: Arc<Linker<Host>>,
        compiled: &Compiled,
        script: &[u8],
        hash: [u8; 32],
    ) -> Result<Self, LoadError> {
        let linked = (linker.instantiate_pre(&compiled.code)).map_err(HostFault::from)?;

        // A module that is in a log must load as it always has, so the stricter count only marks it.
        let is_interpreter = script::is_interpreter(&compiled.code);
        let resources = compiled.resources;
        let strictly = match is_interpreter {
            true => Ok(prepare_script(&linked, &deep_linker, script, resources)?),
            false => prepare(&linked, Features::SINCE.frames_weigh_joins, &[], resources),
        };
        let fits_the_stack = strictly.is_ok() && compiled.has_true_weights;
        let (image, description) = match strictly {
            Err(LoadError::Invalid(_)) => prepare(&linked, Revision::FIRST, &[], resources)?,
            prepared => prepared?,
        };
        let (schema, heritage, vocabulary) = read_description(&description, is_interpreter)?;

        Ok(Self {
            vocabulary: vocabulary.into(),
            lines: LineTable::default(),
            sampling: None,
            hash,
            schema_hash: Self::hash_of(&wire::encode(&schema)),
            open_names: open_names(&schema),
            empty_tables: Store::new(Arc::new(schema)).freeze(),
            declarations: Arc::new(Declarations {
                module: hash,
                heritage,
                // Every SDK that describes a vocabulary does.
                marks_cursors: !vocabulary.is_empty(),
                updates_per_s: resources.updates_per_s,
            }),
            linked,
            deep_linker,
            prepared_bytes: image.prepared_cards() << crate::limits::CARD_SHIFT,
            image,
            resources,
            fits_the_stack,
            spares: Spares::default(),
        })
    }

    /// The BLAKE3 hash of the module as it was published.
    pub fn hash(&self) -> [u8; 32] {
        self.hash
    }

    /// What that would be for these bytes.
    pub fn hash_of(wasm: &[u8]) -> [u8; 32] {
        blake3::hash(wasm).into()
    }

    /// What the module declares. It has passed [`Schema::check`].
    #[inline]
    pub fn schema(&self) -> &Arc<Schema> {
        self.empty_tables.schema()
    }

    /// What its worlds [share the definitions](Store::share_definitions) of.
    pub fn empty_tables(&self) -> &Tables {
        &self.empty_tables
    }

    /// The reducer with this name and signature, if anyone may call it. Most calls need no other look at either.
    #[inline]
    pub fn open_reducer(&self, signed_name: &str) -> Option<ReducerId> {
        let open = self.open_names.iter().find(|it| it.0 == signed_name);
        open.map(|it| it.1)
    }

    /// The encoded [`Vocabulary`](reprise_types::type_names::Vocabulary), if it has one. A node never reads it.
    pub fn vocabulary(&self) -> &[u8] {
        &self.vocabulary
    }

    /// The [hash](Self::hash_of) of that schema's encoding, as it was read.
    pub fn schema_hash(&self) -> [u8; 32] {
        self.schema_hash
    }

    /// A world that is rebuilt because a bit has flipped in its schema must not be given the same again.
    pub(crate) fn is_intact(&self) -> bool {
        Self::hash_of(&wire::encode(&**self.schema())) == self.schema_hash
    }

    /// What it says of its tables' earlier forms.
    pub fn heritage(&self) -> &[Heritage] {
        &self.declarations.heritage
    }

    /// The same, with its hash.
    pub fn declarations(&self) -> &Arc<Declarations> {
        &self.declarations
    }

    /// All that an upgrade from it or to it is reviewed by.
    pub fn version(&self) -> Version<'_> {
        Version {
            schema: self.schema(),
            declarations: &self.declarations,
        }
    }

    /// The first revision that has all that it uses.
    pub fn revision(&self) -> Revision {
        if self.resources.reads_budget || self.imports("budget_left") {
            return Features::SINCE.tells_budget;
        }
        if self.resources.updates_per_s.is_some() {
            return Features::SINCE.declared_update_rate;
        }
        if self.resources != Resources::default() {
            return Features::SINCE.declared_resources;
        }
        if self
            .schema()
            .tables
            .iter()
            .any(|it| it.columns.len() > MAX_PATCHED_COLUMNS)
        {
            return Features::SINCE.wide_tables;
        }
        if script::is_interpreter(self.linked.module()) {
            return Features::SINCE.interpreters;
        }
        if self.can_reach_outside() {
            return Features::SINCE.reaches_outside;
        }
        if self.schema().connect_takes_account() {
            return Features::SINCE.connect_takes_account;
        }
        match self.imports("scan_box") || self.imports("count_range") {
            true => Features::SINCE.box_scans,
            false => Revision::FIRST,
        }
    }

    pub(crate) fn is_interpreter(&self) -> bool {
        script::is_interpreter(self.linked.module())
    }

    pub(crate) fn can_reach_outside(&self) -> bool {
        let hears = |it: &Reducer| {
            matches!(
                it.trigger,
                Trigger::Message | Trigger::Outcome | Trigger::Webhook
            )
        };
        self.imports_outside() || self.schema().reducers.iter().any(hears)
    }

    pub(crate) fn imports_outside(&self) -> bool {
        self.imports("outside")
    }

    fn imports(&self, name: &str) -> bool {
        self.linked.module().imports().any(|it| it.name() == name)
    }

    /// Whether the count of its depth is sure to stop it before the native stack runs out.
    pub(crate) fn fits_the_stack(&self) -> bool {
        self.fits_the_stack
    }

    /// Roughly the memory that keeping it takes: its code, its schema, its image, and its spare machines.
    pub(crate) fn bytes(&self) -> usize {
        let code = self.linked.module().image_range();
        let schema =
            wire::encode(&**self.schema()).len() * MEMORY_PER_SCHEMA_BYTE + self.vocabulary.len();
        let lines = self.lines.names.len() + size_of_val(&self.lines.frames[..]);
        code.end.addr() - code.start.addr()
            + schema
            + lines
            + self.image.memory.len() * (1 + self.spare_machines())
    }

    /// How many of its machines no world is using.
    pub fn spare_machines(&self) -> usize {
        self.spares.len()
    }

    pub(crate) fn image(&self) -> &Image {
        &self.image
    }

    /// The memory that preparing wrote, of which each of its machines has a copy.
    pub fn prepared_bytes(&self) -> usize {
        self.prepared_bytes
    }

    /// The memory that it declares for each world that runs it.
    pub fn declared_memory_bytes(&self) -> Option<usize> {
        self.resources.memory_bytes()
    }

    /// What a call pays for having so many cards found and put back.
    #[inline(always)]
    pub(crate) fn price_of_reset(&self, cards: usize) -> i64 {
        let pages = self.resources.memory_pages().unwrap_or(0) as i64;
        cards as i64 * price::CARD_RESTORED + pages * price::DECLARED_PAGE_SEARCHED
    }

    /// What a call pays for leaving a machine that cannot be reset.
    #[cold]
    pub(crate) fn price_of_new_machine(&self) -> i64 {
        let pages = (self.image.memory.len() / PAGE_BYTES) as i64;
        let cards = match script::is_interpreter(self.linked.module()) {
            true => self.image.prepared_cards() as i64,
            false => 0,
        };
        price::NEW_INSTANCE + pages * price::NEW_INSTANCE_PAGE + cards * price::NEW_INTERPRETER_CARD
    }

    /// A machine in the state of the image.
    pub(crate) fn take_machine(&self) -> Result<Box<Machine>, HostFault> {
        if let Some(machine) = self.spares.take() {
            return Ok(machine);
        }
        let mut machine = Box::new(Machine::new(&self.linked)?);
        machine.adopt(&self.image)?;
        Ok(machine)
    }

    /// The same, but it may be run only [on a deep stack](deep::on_deep_stack), and is never a spare.
    pub(crate) fn deep_machine(&self) -> Result<Machine, HostFault> {
        let mut machine = Machine::new(&deep::relink(self.linked.module(), &self.deep_linker)?)?;
        machine.adopt(&self.image)?;
        Ok(machine)
    }

    /// Keeps a machine that is in the state of the image.
    pub(crate) fn give_back(&self, machine: Box<Machine>) {
        // A machine keeps all the declared memory that its calls have touched.
        let most = self.declared_memory_bytes().map_or(usize::MAX, |_| 1);
        self.spares.keep(machine, most);
    }
}

fn open_names(schema: &Schema) -> Vec<(String, ReducerId)> {
    let name = |reducer: &Reducer| {
        let invocation = Invocation {
            reducer: reducer.name.clone(),
            arguments: Bytes::new(),
        };
        invocation.signed(Signature::of(reducer)).reducer
    };
    let reducers = schema.reducers.iter().zip((0..).map(ReducerId));
    let open = reducers.filter(|(it, _)| it.trigger == Trigger::Anyone);
    open.map(|(reducer, id)| (name(reducer), id)).collect()
}

/// Returns the image that every call starts from, and the module's description.
fn prepare(
    linked: &InstancePre<Host>,
    revision: Revision,
    script: &[u8],
    resources: Resources,
) -> Result<(Image, Bytes), LoadError> {
    let mut machine = Machine::new(linked).map_err(explain_instantiation)?;
    machine.host().revision = revision;
    machine.host().script = script.to_vec();
    run_once(&mut machine, abi::PREPARE, resources)?;
    machine.host().script.clear();
    let image = machine.capture(resources.memory_bytes().unwrap_or(0));
    Ok((image, run_once(&mut machine, abi::DESCRIBE, resources)?))
}

/// An interpreter's frames may weigh more than the native stack holds, so it has a second attempt.
fn prepare_script(
    linked: &InstancePre<Host>,
    deep_linker: &Linker<Host>,
    script: &[u8],
    resources: Resources,
) -> Result<(Image, Bytes), LoadError> {
    let attempt = |linked| prepare(linked, Features::SINCE.interpreters, script, resources);
    match attempt(linked) {
        Err(LoadError::Host(fault)) if deep::is_exhausted(&fault) => {
            let linked = deep::relink(linked.module(), deep_linker)?;
            deep::on_deep_stack(|| attempt(&linked))
        }
        prepared => prepared,
    }
}

fn explain_instantiation(error: wasmtime::Error) -> LoadError {
    match error.downcast_ref() {
        Some(Trap::MemoryOutOfBounds | Trap::TableOutOfBounds) => LoadError::Invalid(
            "the module has a segment that lies outside its memory or its table".into(),
        ),
        _ => HostFault::from(error).into(),
    }
}

fn run_once(machine: &mut Machine, export: &str, resources: Resources) -> Result<Bytes, LoadError> {
    let has_script = !machine.host().script.is_empty();
    let is_preparing = export == abi::PREPARE;
    let budget_us = if is_preparing {
        resources.prepare_budget_us()
    } else {
        LOAD_BUDGET_US
    };
    machine.run_at_load(export, budget_us)?.map_err(|failure| {
        let Failure { kind, mut message } = resources.explain(failure);
        match kind {
            FailureKind::OutOfBudget if is_preparing => {
                message = format!(
                    "it used up its budget of {} ms; do less outside reducers, or declare a larger `prepare_ms`",
                    budget_us / 1000
                );
            }
            FailureKind::OutOfMemory if resources.memory_bytes().is_none() => message += "; declare more as `memory_mib`",
            _ => {}
        }
        LoadError::Invalid(match has_script {
            true => format!("the script failed as it was loaded: {message}"),
            false => format!("`{export}` failed: {message}"),
        })
    })
}

fn read_description(
    mut bytes: &[u8],
    is_script: bool,
) -> Result<(Schema, Vec<Heritage>, &[u8]), LoadError> {
    let unreadable =
        |_| "the module's schema is unreadable; build it with this release's module SDK".to_owned();
    let schema: Schema = wire::take(&mut bytes).map_err(unreadable)?;
    let mut heritage: Vec<Heritage> = Vec::new();
    if !bytes.is_empty() {
        heritage = wire::take(&mut bytes).map_err(unreadable)?;
    }
    if !bytes.is_empty() {
        let reads: Vec<_> = wire::take(&mut bytes).map_err(unreadable)?;
        // No SDK for scripts has ever guessed.
        let guesses_reads = !is_script && reads.len() <= heritage.len();
        for (table, reads) in heritage.iter_mut().zip(reads) {
            (table.reads, table.guesses_reads) = (reads, guesses_reads);
        }
    }
    schema.check()?;
    Ok((schema, heritage, bytes))
}
