//! Declaring more memory, more time to compute static data, and more updates.

/// Declares what the module needs beyond the usual 32 MiB of memory, 200 ms to be prepared in, and 30 updates
/// a second for each player.
///
/// ```
/// reprise_module::resources!(memory_mib = 128, prepare_ms = 2000, updates_per_s = 60);
/// ```
#[macro_export]
macro_rules! resources {
    (@memory_mib) => { $crate::internal::MEMORY_MIB };
    (@prepare_ms) => { $crate::internal::PREPARE_MS };
    (@updates_per_s) => { $crate::internal::UPDATES_PER_S };
    (@$other:ident) => { compile_error!("a module may declare `memory_mib`, `prepare_ms` and `updates_per_s`") };
    ($($name:ident = $amount:expr),+ $(,)?) => {$(
        const _: () = {
            #[cfg_attr(target_arch = "wasm32", unsafe(link_section = "reprise_resources"))]
            #[used]
            static DECLARATION: [u8; 8] = $crate::resources!(@$name).declare($amount);
        };
    )+};
}
