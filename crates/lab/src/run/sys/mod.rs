//! The lab's dealings with the kernel. All of its `unsafe` is here.

pub mod netlink;
pub mod netns;
pub mod priority;
pub mod sandbox;
pub mod tun;
