//! The lab's dealings with the kernel. All of its `unsafe` is here.

pub mod priority;
