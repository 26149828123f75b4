//! The back ends of the forwarding plane. [`neap_plane::backend`] states what each must do.

pub mod memory;
pub mod socket;
