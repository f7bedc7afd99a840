//! A crowd that has lost its node, and resumes its views here.

use super::*;

const EVERY_NOTE: &str = "SELECT * FROM note";

impl Rig {
    /// A world whose table is watched, and whose jobs for resumes wait until they are run.
    fn with_slow_resumes() -> Self {
        let mut rig = Self::with_mischief();
        rig.watch(EVERY_NOTE, None);
        rig.slow_resumes = Some(Vec::new());
        rig
    }

    fn ask_to_resume(&mut self, slot: usize) {
        self.watcher = Ticket::new(GatewayId(0), slot, 1);
        let position = self.executor.world().unwrap().position();
        self.ask_to_watch(EVERY_NOTE, 1, Some(position));
    }

    /// Runs the job that has waited longest, and returns the slots of the views that it was for.
    fn end_resume(&mut self) -> Vec<usize> {
        let effects = self.slow_resumes.as_mut().unwrap().remove(0).run();
        let Effect::Views(_, _, ViewEvent::Local(ToViews::Resumed { views, .. })) = &effects[0]
        else {
            panic!("it is not the job of a resume");
        };
        let slots = Vec::from_iter(views.iter().map(|it| it.0.slot()));
        self.deliver(effects);
        assert!(self.catch_up().iter().all(|it| *it == Heard::Resumed));
        slots
    }

    /// Resumes every view, and returns how many went before that of this slot.
    fn resumed_before(&mut self, slot: usize) -> usize {
        self.catch_up();
        let mut order = Vec::new();
        while !self.slow_resumes.as_ref().unwrap().is_empty() {
            order.extend(self.end_resume());
        }
        order.iter().position(|&it| it == slot).unwrap()
    }
}

/// How many of a thousand views are resumed before the last to come, if its player then makes a call.
fn resumed_before_a_caller(turns_before_the_call: usize) -> usize {
    let mut rig = Rig::with_slow_resumes();
    (1..=1000).for_each(|slot| rig.ask_to_resume(slot));
    (0..turns_before_the_call).for_each(|_| _ = rig.take_turn());
    (rig.inbox).push_front(ViewEvent::Local(ToViews::Hurry(rig.watcher)));
    rig.resumed_before(1000)
}

#[test]
fn a_player_who_has_made_a_call_goes_first_whether_they_wait_for_a_lap_or_for_a_round() {
    for turns in [1000, 5000] {
        assert!(resumed_before_a_caller(turns) < 100, "{turns}");
    }
}

#[test]
fn a_stream_of_callers_does_not_keep_a_watcher_out() {
    let mut rig = Rig::with_slow_resumes();
    for slot in 1..=6000 {
        rig.ask_to_resume(slot);
        if slot != 2 {
            (rig.inbox).push_back(ViewEvent::Local(ToViews::Hurry(rig.watcher)));
        }
        rig.catch_up();
    }

    assert!((1000..5000).contains(&rig.resumed_before(2)));
}
