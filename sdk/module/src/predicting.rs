//! Building the module for clients, which has only the predicted reducers.
//!
//! A declaration that does not register itself is reached by nothing, so the linker leaves out its code and its data.

/// Whether this is that build.
pub const IS_PREDICTING: bool = cfg!(feature = "predicting");

/// Holds a registration that only a world's module has.
#[cfg(not(feature = "predicting"))]
#[doc(hidden)]
#[macro_export]
macro_rules! __in_world {
    ($($registration:tt)*) => { $($registration)* };
}

/// Drops it.
#[cfg(feature = "predicting")]
#[doc(hidden)]
#[macro_export]
macro_rules! __in_world {
    ($($registration:tt)*) => {};
}

/// Holds one that both have. The section tells `reprise generate` that there is a module for clients to build.
#[doc(hidden)]
#[macro_export]
macro_rules! __predicted {
    ($($registration:tt)*) => {
        $($registration)*
        const _: () = {
            #[cfg_attr(target_arch = "wasm32", unsafe(link_section = "reprise_predicts"))]
            #[used]
            static MARK: [u8; 1] = [1];
        };
    };
}
