//! Runs a call for the [profiler](crate::profiler), several times, before it is run in earnest.

use reprise_store::Store;

use super::{CallContext, Emitted, Instance, take_output};
use crate::backtrace::Place;
use crate::profiler::Sampling;
use crate::{HostFault, deep, price};

/// How far a run got.
#[derive(Default)]
struct Sample {
    work: i64,
    places: Vec<Place>,
    import: Option<&'static str>,
}

impl Instance {
    #[cold]
    pub(super) fn profile(
        &mut self,
        store: &mut Box<Store>,
        context: CallContext<'_>,
    ) -> Result<(), HostFault> {
        let module = self.module.clone();
        let name = &module.schema().reducer(context.reducer).name;
        let Some(sampling) = (module.sampling.as_deref()).filter(|it| it.profiler.wants(name))
        else {
            return Ok(());
        };
        let mut sample = |fuel| {
            let sample = self.sample(sampling, store, &context, fuel);
            self.roll_back(store);
            match sample {
                // Only a call in earnest has a second attempt, so this one goes without its lines.
                Err(fault) if deep::is_exhausted(&fault) => Ok(Sample::default()),
                sample => sample,
            }
        };

        let work = sample(i64::from(context.budget_us) * price::MICROSECOND)?.work;
        let plan = sampling.profiler.plan(name, work);
        for &fuel in &plan {
            let Sample { places, import, .. } = sample(fuel)?;
            let share = work as f64 / plan.len() as f64;
            sampling.profiler.add(name, &places, import, share);
        }
        Ok(())
    }

    fn sample(
        &mut self,
        sampling: &Sampling,
        store: &mut Box<Store>,
        context: &CallContext<'_>,
        fuel: i64,
    ) -> Result<Sample, HostFault> {
        let mut machine = self.take_machine()?;
        machine.take_stopped_at();
        machine.host().last_import = None;
        machine.host().withheld_fuel = i64::from(context.budget_us) * price::MICROSECOND - fuel;
        let (_, left) = self.run(&mut machine, store, context, fuel)?;
        machine.host().withheld_fuel = 0;

        let frames = machine.take_stopped_at().into_iter();
        let frames = frames.filter_map(|offset| sampling.frame_at(offset));
        let sample = Sample {
            work: fuel - left.max(0),
            import: machine.host().last_import,
            places: self.backtrace(&mut machine, frames, u32::MAX)?,
        };

        let reducer = self.module.schema().reducer(context.reducer);
        take_output(
            machine.host(),
            context,
            reducer,
            false,
            &mut Emitted::default(),
        );
        machine.host().rows_read.take();
        if !machine.has_grown(self.module.image()) {
            machine.reset(self.module.image(), true)?;
            self.machine = Some(machine);
        }
        Ok(sample)
    }
}
