//! The default back end: UDP sockets, a TUN device, and the threads that read them.

mod device;
mod frame;
mod kernel_drops;
mod migration;
mod output;
mod pool;
mod progress;
mod ready;
mod real_time;
mod receive;
mod shedding;
mod sockets;
mod timer;
mod ways;
mod worker;
mod xdp;

pub use self::device::Device;
pub use self::output::Output;
pub use self::sockets::Sockets;
pub use self::worker::run;
