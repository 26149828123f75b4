//! Coverage-guided fuzzing of the control parsers, from the repository's root:
//!
//!     cargo fuzz run --fuzz-dir crates/core/tests/fuzz -s none -a parsers -- -max_len=1300

#![no_main]

#[path = "../router/reparse.rs"]
mod reparse;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| reparse::parse_every_way(bytes));
