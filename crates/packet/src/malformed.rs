//! Why a packet could not be read.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("the packet is cut short")]
    Truncated,
    #[error("the version is unknown")]
    Version,
    #[error("a length field disagrees with the packet")]
    Length,
}
