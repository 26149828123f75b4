//! All that the daemon does to its host, and all that it knows of it.
//!
//! There is one way in. An [`Intent`] goes down to the [`Reconciler`], which brings the kernel into line with it, and
//! [`Facts`] come back up. A boot, a take-over from the last daemon and ordinary running differ only in what the
//! reconciler starts from. Nothing here starts a thread, sleeps for long or touches the state file.
//!
//! | layer | modules |
//! |---|---|
//! | the order of writes | `reconciler` |
//! | what the kernel is given | `routes`, `fence`, `backing`, `seal`, `hairpin`, `steering`, `rules`, `exit`, `bypass`, `outer`, `device`, `neighbours`, `leftovers` |
//! | what the host has of its own | `interfaces`, `ipsec`, `remotes`, `mirror`, `on_link`, `subnets`, `ways`, `surroundings`, `overlaps`, `advice` |
//! | talking to the kernel | `netlink`, `route_message`, `nftables`, `settings`, `lookup`, `egress` |

mod advice;
mod backing;
mod backoff;
mod bypass;
mod device;
mod dump;
mod egress;
mod exit;
mod fence;
mod full_table;
mod hairpin;
pub mod ingress_block;
mod intent;
mod interfaces;
mod ipsec;
mod leftovers;
mod lookup;
mod memory;
mod mirror;
mod neighbours;
mod netlink;
mod nftables;
mod on_link;
mod outer;
mod overlaps;
mod prefix;
mod reconciler;
mod redirects;
mod remotes;
mod route_message;
mod routes;
mod rules;
mod seal;
mod settings;
mod steering;
mod subnets;
mod surroundings;
mod tables;
mod ways;
mod xdp_features;

pub use advice::advice;
pub use egress::{Egress, Egresses};
pub use intent::{Facts, Faults, Host, Inheritance, Intent, Occasion, Peers, Shared};
pub use interfaces::{Interface, rename_former_device};
pub use ipsec::{IpsecPolicies, IpsecPolicy};
pub use leftovers::lift;
pub use lookup::diversion;
pub use memory::Memory;
pub use netlink::Netlink;
pub use nftables::{Deed, Unfiltered};
pub use reconciler::Reconciler;
pub use redirects::redirects;
pub use seal::follow_lans;
pub use xdp_features::XdpFeatures;
