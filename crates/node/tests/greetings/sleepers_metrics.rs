//! What the metrics say of a copy that is asleep.

use super::*;

#[test]
fn it_has_an_alerts_series_only_while_that_would_ring() {
    let metrics = &rig::process(Tuning::default(), at(0)).metrics;
    let meter = metrics.meter(WorldId(1));
    metrics.on_listed(&directory());
    meter.on_status(&asleep());
    let series_with = |failed_timers| {
        meter.on_failed_timers(failed_timers, 0);
        let mut page = Default::default();
        metrics.write(&mut page, Moment(0));
        let page = page.to_string();
        let lines = page.lines().filter(|it| it.contains(r#"{world="vale"}"#));
        Vec::from_iter(lines.map(str::to_owned))
    };

    let (quiet, mut ringing) = (series_with(0), series_with(2));
    ringing.retain(|it| !quiet.contains(it));

    assert!(!quiet.iter().any(|it| it.contains("failed")), "{quiet:?}");
    assert_eq!(ringing, [r#"reprise_world_failed_timers{world="vale"} 2"#]);
}
