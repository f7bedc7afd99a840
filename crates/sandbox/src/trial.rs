//! Switches between the designs that are being compared, named in `REPRISE_TRIAL`.

pub(crate) fn is_on(design: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("REPRISE_TRIAL").unwrap_or_default());
    !CHOSEN.is_empty() && CHOSEN.contains(design)
}
