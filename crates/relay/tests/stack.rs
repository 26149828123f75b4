//! The newest kernels give each function a stack of its own, and so load a program that Linux 6.6 to 6.12 refuse.

use aya_obj::{Function, Object};

const FRAME_POINTER: u8 = 10;
/// The instructions that copy a register, and that add a constant to one.
const COPY: u8 = 0xbf;
const ADD: u8 = 0x07;

/// The bytes of stack that a function uses, rounded as Linux 6.6 does.
fn stack(function: &Function) -> i32 {
    let (mut lowest, mut is_frame) = (0, [false; 16]);
    for it in &function.instructions {
        let (to, from) = (usize::from(it.dst_reg()), it.src_reg());
        if from == FRAME_POINTER || it.dst_reg() == FRAME_POINTER {
            lowest = lowest.min(it.off.into());
        }
        if it.code == ADD && is_frame[to] {
            lowest = lowest.min(it.imm);
        }
        is_frame[to] = it.code == COPY && from == FRAME_POINTER;
    }
    (31 - lowest) / 32 * 32
}

#[test]
fn any_program_and_any_function_together_take_no_more_than_512_bytes_of_stack() {
    let tc = aya::include_bytes_aligned!(concat!(env!("OUT_DIR"), "/tc.o"));
    let xdp = aya::include_bytes_aligned!(concat!(env!("OUT_DIR"), "/xdp.o"));
    for object in [tc, xdp].map(|bytes| Object::parse(bytes).unwrap()) {
        let largest = |of_programs| {
            let functions =
                object.functions.values().filter(|it| object.programs.contains_key(&it.name) == of_programs);
            functions.map(|it| (stack(it), &it.name)).max().unwrap()
        };
        let (program, function) = (largest(true), largest(false));
        assert!(
            program.0.min(function.0) > 32 && program.0 + function.0 <= 512,
            "{program:?} and {function:?}"
        );
    }
}
