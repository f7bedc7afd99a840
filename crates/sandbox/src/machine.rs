//! One running copy of a rewritten module: its memory, its globals and its way in.

use reprise_types::{Bytes, Failure, Features, abi, probe};
use wasmtime::{Global, InstancePre, TypedFunc, WasmBacktrace};

use crate::backtrace::{self, Place};
use crate::host::Host;
use crate::image::Image;
use crate::interrupt::Exposure;
use crate::limits::{
    BACKTRACE_BUDGET_US, CARD_SHIFT, MAX_INTERPRETER_STACK_BYTES, MAX_SCHEMA_BYTES,
    MAX_STACK_BYTES, PAGE_BYTES,
};
use crate::panel::Panel;
use crate::rewrite::export;
use crate::{HostFault, memories, price, script, verdict};

/// How a run ended, and the units of work that it had left, which may be fewer than none.
pub(crate) type Ran = (Result<Bytes, Failure>, i64);

pub(crate) struct Machine {
    runtime: wasmtime::Store<Host>,
    instance: wasmtime::Instance,
    call: TypedFunc<(u32, u32), ()>,
    own_globals: Vec<Global>,
    /// What the frames in progress may weigh.
    stack_bytes: u32,
    /// Where in the rewritten module each frame was at the last stop. Only a profiler's runtime says.
    stopped_at: Vec<usize>,
    /// The end of all that has ever been written in its memory.
    written_to: usize,
}

impl Machine {
    /// A machine that has run nothing, not even `reprise_prepare`.
    pub(crate) fn new(linked: &InstancePre<Host>) -> wasmtime::Result<Self> {
        const ADDED: &str = "the rewriting pass exports it";
        let mut runtime = wasmtime::Store::new(linked.module().engine(), Host::new());
        let instance = linked.instantiate(&mut runtime)?;

        let [memory, panel] = [export::MEMORY, export::PANEL]
            .map(|name| instance.get_memory(&mut runtime, name).expect(ADDED));
        let global = |name| instance.get_global(&mut runtime, name).expect(ADDED);
        let names = linked.module().exports().map(|export| export.name());
        let own_names = names.filter(|name| name.starts_with(export::GLOBAL));
        let own_globals = own_names.map(global).collect();

        memories::attach(&mut runtime, memory, panel);
        Ok(Self {
            call: instance.get_typed_func(&mut runtime, abi::CALL)?,
            runtime,
            instance,
            own_globals,
            stopped_at: Vec::new(),
            written_to: 0,
            stack_bytes: match script::is_interpreter(linked.module()) {
                true => MAX_INTERPRETER_STACK_BYTES,
                false => MAX_STACK_BYTES,
            },
        })
    }

    pub(crate) fn host(&mut self) -> &mut Host {
        self.runtime.data_mut()
    }

    #[inline(always)]
    fn panel(&mut self) -> Panel<'_> {
        memories::split(&mut self.runtime).1
    }

    #[inline(always)]
    fn memory(&mut self) -> &mut [u8] {
        memories::split(&mut self.runtime).0
    }

    /// Runs `reprise_prepare` or `reprise_describe`, if the module has it.
    pub(crate) fn run_at_load(
        &mut self,
        name: &str,
        budget_us: u32,
    ) -> Result<Result<Bytes, Failure>, HostFault> {
        let Some(function) = self.instance.get_func(&mut self.runtime, name) else {
            return Ok(Ok(Bytes::new()));
        };
        self.host().max_result_bytes = MAX_SCHEMA_BYTES;
        let fuel = i64::from(budget_us) * price::MICROSECOND;
        let enter = |machine: &mut Self| function.call(&mut machine.runtime, &[], &mut []);
        Ok(self.run(fuel, enter)?.0)
    }

    /// Runs a reducer on the input that the host holds.
    #[inline(always)]
    pub(crate) fn run_reducer(&mut self, reducer: u32, fuel: i64) -> Result<Ran, HostFault> {
        self.host().import_work = 0;
        let arguments = (reducer, self.host().input.len() as u32);
        self.run(fuel, |machine| {
            machine.call.call(&mut machine.runtime, arguments)
        })
    }

    #[inline(always)]
    fn run(
        &mut self,
        fuel: i64,
        enter: impl FnOnce(&mut Self) -> wasmtime::Result<()>,
    ) -> Result<Ran, HostFault> {
        let counts_joins = Features::at(self.host().revision).frames_weigh_joins;
        let stack_bytes = self.stack_bytes;
        self.panel().start(fuel, stack_bytes, counts_joins);
        // SAFETY: this machine is borrowed until after the exposure is dropped.
        let exposure = unsafe { Exposure::begin(self.host().memories.floor()) }?;
        let ended = enter(self);
        drop(exposure);
        self.host().memories.check_floor()?;

        let gauges = self.panel().gauges();
        let fuel = gauges.fuel;
        let said = std::mem::replace(&mut self.host().outcome, Ok(Bytes::new()));
        let result = match ended {
            Ok(()) if fuel < 0 => Err(verdict::out_of_budget()),
            Ok(()) => said,
            Err(error) => {
                self.note_stop(&error);
                Err(verdict::explain(error, gauges)?)
            }
        };
        Ok((result, fuel))
    }

    #[cold]
    fn note_stop(&mut self, error: &wasmtime::Error) {
        let frames = error.downcast_ref().map_or(&[][..], WasmBacktrace::frames);
        self.stopped_at = frames.iter().filter_map(|it| it.module_offset()).collect();
    }

    /// The offsets of the frames at the last stop, innermost first. They are given only once.
    pub(crate) fn take_stopped_at(&mut self) -> Vec<usize> {
        std::mem::take(&mut self.stopped_at)
    }

    /// The frame of its line table that a compiled module noted last.
    pub(crate) fn noted_frame(&mut self) -> Option<u32> {
        self.panel().frame()
    }

    /// Asks an interpreter that has been stopped, and not yet reset, where its script was.
    pub(crate) fn script_backtrace(&mut self, budget_us: u32) -> Result<Vec<Place>, HostFault> {
        let fuel = i64::from(budget_us.min(BACKTRACE_BUDGET_US)) * price::MICROSECOND;
        let logged = self.host().logs.len();
        let (answer, _) = self.run_reducer(abi::BACKTRACE, fuel)?;
        self.host().logs.truncate(logged);
        Ok(backtrace::of_script(&answer.unwrap_or_default()))
    }

    /// Makes an image of the present state, with zeros after it up to `least_bytes`. Those take no memory.
    pub(crate) fn capture(&mut self, least_bytes: usize) -> Image {
        let value = |global: &Global| global.get(&mut self.runtime);
        let globals = self.own_globals.iter().map(value).collect();
        let used = self.memory();
        let mut memory = vec![0; used.len().max(least_bytes)].into_boxed_slice();
        memory[..used.len()].copy_from_slice(used);
        Image {
            used_bytes: used.len(),
            prepared: self.panel().cards()[..memory.len() >> CARD_SHIFT].into(),
            memory,
            globals,
        }
    }

    /// Brings a new machine to the state of the image, touching only what preparing wrote.
    pub(crate) fn adopt(&mut self, image: &Image) -> Result<(), HostFault> {
        let missing_bytes = image.memory.len() - self.memory().len();
        memories::grow(&mut self.runtime, (missing_bytes / PAGE_BYTES) as u64)?;
        self.panel().cards()[..image.prepared.len()].copy_from_slice(&image.prepared);
        self.restore_memory(image);
        self.restore_globals(image)
    }

    /// Whether memory is larger than the image's. Such a machine cannot be reset.
    pub(crate) fn has_grown(&mut self, image: &Image) -> bool {
        self.memory().len() != image.memory.len()
    }

    /// Goes back to the image after a reducer, and returns how many cards it had marked.
    ///
    /// It is not enough after [`run_at_load`](Self::run_at_load), which leaves the globals changed.
    #[inline]
    pub(crate) fn reset(&mut self, image: &Image, has_failed: bool) -> Result<usize, HostFault> {
        if probe::planted("skip-memory-reset") {
            return Ok(0);
        }
        if has_failed {
            // On some processors, a store that runs off the end of memory writes the part that fits.
            image.restore(self.memory(), image.last_card());
            // A call that returns puts these back itself.
            self.restore_globals(image)?;
        }
        Ok(self.restore_memory(image))
    }

    #[inline]
    fn restore_memory(&mut self, image: &Image) -> usize {
        let (memory, panel, _) = memories::split(&mut self.runtime);
        let (count, end) = image.restore_marked(memory, panel.cards());
        self.written_to = self.written_to.max(end);
        count
    }

    pub(crate) fn touched_bytes(&self, image: &Image) -> usize {
        self.written_to.saturating_sub(image.used_bytes)
    }

    fn restore_globals(&mut self, image: &Image) -> Result<(), HostFault> {
        for (global, value) in self.own_globals.iter().zip(&image.globals) {
            global.set(&mut self.runtime, *value)?;
        }
        Ok(())
    }
}
