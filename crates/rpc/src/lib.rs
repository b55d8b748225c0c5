//! Typed requests over authenticated, multiplexed connections.
//!
//! A message is a small encoded header plus an opaque payload, which only the kernel copies
//! unless TLS has to encrypt it. All frames queued for one peer leave in one vectored write, so batching grows with load.
//! Each request is answered separately, in any order.

mod batch;
mod client;
mod connection;
mod frame;
mod handshake;
mod outbox;
mod reader;
mod server;
mod socket;
mod tls;

pub use client::Client;
pub use connection::{CallResult, RECONNECT_DELAY};
pub use frame::{Transport, find_frame_length};
pub use handshake::ClusterSecret;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use server::{Request, Responder, Router};

/// Each lane to a peer is its own connection, so heartbeats never queue behind data.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Control,
    /// Appends, commands and queries.
    Data,
    /// Reads of object data, which must not queue behind appends.
    Read,
    /// Snapshots, repair and compaction.
    Background,
}

impl Lane {
    const COUNT: usize = 4;
}

/// A request type. The high byte of `ID` names the service: 1 storage, 2 consensus, 3 node,
/// 4 controller, 5 maintenance, 6 archive, 7 gateway.
pub trait Method: Serialize + DeserializeOwned + Send + Sync + 'static {
    const ID: u16;
    const LANE: Lane;
    type Response: Serialize + DeserializeOwned + Send + 'static;

    /// The error in `response` that the server logs with the ID of the S3 request, if any.
    fn find_failure(_response: &Self::Response) -> Option<&dyn std::fmt::Display> {
        None
    }
}

/// Every server answers this.
#[derive(Serialize, serde::Deserialize)]
pub struct Ping;

impl Method for Ping {
    const ID: u16 = frame::CODE_PING;
    const LANE: Lane = Lane::Control;
    type Response = ();
}

#[derive(Debug, Clone, thiserror::Error)]
pub enum RpcError {
    #[error("cannot connect to address={address}: {reason}; request not sent")]
    Unreachable { address: String, reason: String },
    #[error("send queue to address={address} is full; request not sent")]
    QueueFull { address: String },
    #[error("connection to address={address} closed; outcome unknown")]
    Disconnected { address: String },
    #[error("no response from address={address} before the deadline; outcome unknown")]
    Timeout { address: String },
    #[error("address={address} did not complete the request: {reason}; outcome unknown")]
    Failed { address: String, reason: String },
}

impl RpcError {
    /// Whether the peer may have executed the request.
    pub fn is_outcome_unknown(&self) -> bool {
        !matches!(self, Self::Unreachable { .. } | Self::QueueFull { .. })
    }
}
