//! Names the library, so that a game refers to it by that name and not by where it was when the game was linked.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let argument = match std::env::var("CARGO_CFG_TARGET_OS").as_deref() {
        Ok("linux" | "android") => "-Wl,-soname,libreprise_c.so",
        Ok("macos" | "ios") => "-Wl,-install_name,@rpath/libreprise_c.dylib",
        _ => return,
    };
    println!("cargo::rustc-cdylib-link-arg={argument}");
}
