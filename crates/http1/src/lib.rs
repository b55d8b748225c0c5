//! The server side of HTTP/1.1, on `httparse`.
//!
//! It replaces a general-purpose server so that a body goes from the socket into its final buffer,
//! a refused body is never copied, and an idle connection holds no buffer and no timer. See
//! `journal/gateway-cpu.md`.
//!
//! Invariant: a connection is reused only if the end of the previous request is unambiguous.

mod chunked;
mod connection;
mod head;
mod input;
mod response;
mod slots;
mod socket;
#[cfg(test)]
mod tests;
mod tls;
mod transport;

pub use chunked::{ChunkDecoder, ChunkEvent};
pub use connection::{BodyLengths, Connection, ExtendedHead, RequestBody};
pub use groupstore_tls::ConfigurationSelector;
pub use head::{HeadError, MAX_HEAD_LENGTH, MAX_HEADER_COUNT};
pub use response::{Response, ResponseBody};
pub use slots::{Slot, SlotTable, WaitKind};
pub use socket::{ClientListener, ClientSocket};
pub use tls::TlsStream;
pub use transport::Transport;
