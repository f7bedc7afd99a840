//! Declaring more memory, and more time to compute static data.

/// Declares what the module needs beyond the usual 32 MiB of memory, and 200 ms to be prepared in.
///
/// ```
/// reprise_module::resources!(memory_mib = 128, prepare_ms = 2000);
/// ```
#[macro_export]
macro_rules! resources {
    (@memory_mib) => { $crate::internal::MEMORY_MIB };
    (@prepare_ms) => { $crate::internal::PREPARE_MS };
    (@$other:ident) => { compile_error!("a module may declare `memory_mib` and `prepare_ms`") };
    ($($name:ident = $amount:expr),+ $(,)?) => {$(
        const _: () = {
            #[cfg_attr(target_arch = "wasm32", unsafe(link_section = "reprise_resources"))]
            #[used]
            static DECLARATION: [u8; 8] = $crate::resources!(@$name).declare($amount);
        };
    )+};
}
