//! Has the linker keep one copy of functions whose code is the same. `journal/program-size.md` says what that saves.

use std::path::Path;
use std::{env, str};

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // Only LLD can, and Rust links with that by default only for this target, and only if the toolchain has brought it along.
    let target = env::var("TARGET").expect("Cargo names the target");
    let rustc = env::var_os("RUSTC").expect("Cargo names the compiler");
    let libraries = std::process::Command::new(rustc).args(["--print", "target-libdir"]).output();
    let libraries = libraries.expect("the compiler runs").stdout;
    let has_lld =
        str::from_utf8(&libraries).is_ok_and(|it| Path::new(it.trim()).join("../bin/gcc-ld").exists());
    if target == "x86_64-unknown-linux-gnu" && has_lld && env::var("PROFILE").is_ok_and(|it| it == "release")
    {
        println!("cargo::rustc-link-arg-bins=-Wl,--icf=all");
    }
}
