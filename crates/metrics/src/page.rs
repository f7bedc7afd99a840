//! Prometheus's text format.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use super::cells::{BOUNDS_US, Histogram};

/// A metric's name and meaning. One whose name ends in `_total` is a counter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Family(pub &'static str, pub &'static str);

type Labels<'a> = &'a [(&'a str, &'a str)];

/// Samples, which may be added in any order.
#[derive(Default)]
pub struct Page(BTreeMap<Family, Samples>);

#[derive(Default)]
struct Samples {
    is_histogram: bool,
    lines: String,
}

impl Page {
    /// Adds a sample of a counter or a gauge.
    pub fn add(&mut self, family: Family, labels: Labels<'_>, value: impl Display) {
        self.line(family, "", labels, value);
    }

    /// Adds one that is in seconds.
    pub fn add_micros(&mut self, family: Family, labels: Labels<'_>, micros: u64) {
        self.add(family, labels, seconds(micros));
    }

    /// Adds one that is 1 or 0.
    pub fn add_flag(&mut self, family: Family, labels: Labels<'_>, is_set: bool) {
        self.add(family, labels, u8::from(is_set));
    }

    /// Adds a histogram's samples.
    pub fn add_histogram(&mut self, family: Family, labels: Labels<'_>, histogram: &Histogram) {
        self.0.entry(family).or_default().is_histogram = true;
        let bounds = BOUNDS_US.iter().map(|&bound| seconds(bound).to_string());
        let mut count = 0;
        for (bucket, bound) in histogram.buckets.iter().zip(bounds.chain(["+Inf".into()])) {
            count += bucket.get();
            self.line(
                family,
                "_bucket",
                &[labels, &[("le", &bound)]].concat(),
                count,
            );
        }
        self.line(family, "_sum", labels, seconds(histogram.sum_us.get()));
        self.line(family, "_count", labels, count);
    }

    fn line(&mut self, family: Family, suffix: &str, labels: Labels<'_>, value: impl Display) {
        let labels = labels
            .iter()
            .map(|(name, text)| format!("{name}=\"{}\"", escape(text)));
        let labels = match labels.collect::<Vec<_>>().join(",") {
            none if none.is_empty() => none,
            some => format!("{{{some}}}"),
        };
        let lines = &mut self.0.entry(family).or_default().lines;
        *lines += &format!("{}{suffix}{labels} {value}\n", family.0);
    }
}

impl Display for Page {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (
            Family(name, help),
            Samples {
                is_histogram,
                lines,
            },
        ) in &self.0
        {
            let kind = match (is_histogram, name.ends_with("_total")) {
                (true, _) => "histogram",
                (_, true) => "counter",
                _ => "gauge",
            };
            write!(out, "# HELP {name} {help}\n# TYPE {name} {kind}\n{lines}")?;
        }
        Ok(())
    }
}

fn seconds(micros: u64) -> f64 {
    micros as f64 / 1e6
}

fn escape(text: &str) -> String {
    (text.replace('\\', r"\\").replace('"', "\\\"")).replace('\n', r"\n")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_histograms_buckets_add_up_and_a_label_cannot_break_out() {
        let (histogram, mut page) = (Histogram::default(), Page::default());
        for micros in [500, 501, 9_000_000] {
            histogram.record(Duration::from_micros(micros));
        }
        page.add_histogram(Family("wait", "Waits."), &[("who", "\"\n")], &histogram);

        let page = page.to_string();
        for line in [
            r#"wait_bucket{who="\"\n",le="0.0005"} 1"#,
            r#"wait_bucket{who="\"\n",le="5"} 2"#,
            r#"wait_bucket{who="\"\n",le="+Inf"} 3"#,
            r#"wait_sum{who="\"\n"} 9.001001"#,
        ] {
            assert!(page.lines().any(|it| it == line), "{line} is not in {page}");
        }
    }
}
