//! Compiles `neap-bpf` for the kernel, with nothing but the Rust compiler that builds the rest.
//!
//! Stable Rust ships no `core` for the BPF target. So rustc writes unoptimised LLVM IR for the host, with the parts of
//! `core` that it needs, and the LLVM library that rustc itself runs on optimises and compiles that for BPF. This is sound
//! because the program uses no types whose layout differs between 64-bit, little-endian targets.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_char, c_void};
use std::process::Command;
use std::ptr::null_mut;
use std::{env, fs};

const BPF_LAYOUT: &str = "e-m:e-p:64:64-i64:64-i128:128-n32:64-S128";

fn main() {
    println!("cargo::rerun-if-changed=../header/src");
    println!("cargo::rerun-if-changed=../bpf/src");
    let (rustc, out) = (env::var("RUSTC").unwrap(), env::var("OUT_DIR").unwrap());
    let compile = |arguments: &[&str]| {
        let common =
            ["--edition=2024", "--cap-lints=allow", "-O", "-Cpanic=abort", "-Cno-prepopulate-passes"];
        output(Command::new(&rustc).args(common).args(["--out-dir", &out]).args(arguments))
    };
    compile(&["../header/src/lib.rs", "--crate-name=neap_header", "--crate-type=rlib"]);
    let header = format!("--extern=neap_header={out}/libneap_header.rlib");
    let whole =
        ["../bpf/src/lib.rs", "--cfg=bpf", &header, "--crate-type=staticlib", "-Clto=fat", "--emit=llvm-ir"];
    for hook in ["tc", "xdp"] {
        compile(&[&whole[..], &[&format!("--crate-name={hook}"), &format!("--cfg={hook}")]].concat());
        let ir: String =
            fs::read_to_string(format!("{out}/{hook}.ll")).unwrap().lines().map(for_bpf).collect();
        emit(&llvm_of(&rustc), &ir, &format!("{out}/{hook}.o"));
    }
}

fn output(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Changes the target, and has functions inlined unless they refuse. BPF's calls take only a few plain arguments.
fn for_bpf(line: &str) -> String {
    match line.split_once(" = ") {
        Some(("target datalayout", _)) => format!("target datalayout = \"{BPF_LAYOUT}\"\n"),
        Some(("target triple", _)) => "target triple = \"bpfel\"\n".into(),
        Some((name, attributes)) if name.starts_with("attributes") => {
            let inlining = if attributes.contains("noinline") { "noinline" } else { "alwaysinline" };
            format!("{name} = {{ nounwind {inlining} \"no-builtins\" }}\n")
        }
        // LLVM has no relaxed loads and stores for older BPF processors. Volatile ones are the same instructions.
        _ if line.contains(" atomic ") && line.contains(" monotonic,") => {
            format!("{}\n", line.replace(" atomic ", " volatile ").replace(" monotonic,", ","))
        }
        _ => format!("{line}\n"),
    }
}

/// The path of the LLVM library that this compiler is linked with.
fn llvm_of(rustc: &str) -> String {
    let sysroot = output(Command::new(rustc).arg("--print=sysroot"));
    let libraries = output(Command::new("ldd").arg(format!("{}/bin/rustc", sysroot.trim())));
    let path = libraries
        .lines()
        .find_map(|line| line.trim().strip_prefix("libLLVM")?.split_once(" => ")?.1.rsplit_once(" ("));
    path.expect("rustc must use a shared LLVM library, as those of rustup and Debian do").0.into()
}

fn emit(library: &str, ir: &str, object: &str) {
    type Handle = *mut c_void;
    let object = CString::new(object).unwrap();
    // SAFETY: these are functions of LLVM's stable C interface, called with arguments of their types. Nothing is freed.
    unsafe {
        let llvm = libloading::Library::new(library).unwrap();
        macro_rules! call {
            ($name:ident($($argument:expr),*) $(-> $result:ty)?) => {{
                let function = llvm.get::<unsafe extern "C" fn($(call!(@ $argument)),*) $(-> $result)?>(stringify!($name));
                function.unwrap()($($argument),*)
            }};
            (@ $argument:expr) => { _ };
        }
        let check = |error: *mut c_char| assert!(error.is_null(), "{:?}", CStr::from_ptr(error));
        let (context, none) = (call!(LLVMContextCreate() -> Handle), c"".as_ptr());
        let parse = |ir: &str| {
            let text =
                call!(LLVMCreateMemoryBufferWithMemoryRangeCopy(ir.as_ptr(), ir.len(), none) -> Handle);
            let (mut module, mut error): (Handle, _) = (null_mut(), null_mut());
            call!(LLVMParseIRInContext(context, text, &raw mut module, &raw mut error) -> i32);
            check(error);
            module
        };
        call!(LLVMInitializeBPFTargetInfo());
        call!(LLVMInitializeBPFTarget());
        call!(LLVMInitializeBPFTargetMC());
        call!(LLVMInitializeBPFAsmPrinter());
        call!(LLVMInitializeBPFAsmParser());
        let (triple, processor, optimised) = (c"bpfel".as_ptr(), c"v3".as_ptr(), 2);
        let (mut target, mut error): (Handle, _) = (null_mut(), null_mut());
        call!(LLVMGetTargetFromTriple(triple, &raw mut target, &raw mut error) -> i32);
        check(error);
        let machine =
            call!(LLVMCreateTargetMachine(target, triple, processor, none, optimised, 0, 0) -> Handle);

        let (module, options) = (parse(ir), call!(LLVMCreatePassBuilderOptions() -> Handle));
        call!(LLVMStripModuleDebugInfo(module) -> i32);
        assert!(call!(LLVMRunPasses(module, c"default<O2>".as_ptr(), machine, options) -> Handle).is_null());
        // The verifier lets no register be read before it is written, even if its value does not matter.
        let ir = CStr::from_ptr(call!(LLVMPrintModuleToString(module) -> *const c_char)).to_string_lossy();
        let module = parse(&ir.replace(" undef", " zeroinitializer").replace(" poison", " zeroinitializer"));
        let as_object = 1;
        call!(LLVMTargetMachineEmitToFile(machine, module, object.as_ptr(), as_object, &raw mut error) -> i32);
        check(error);
        // LLVM's handlers of exit would run after the library had gone.
        std::mem::forget(llvm);
    }
}
