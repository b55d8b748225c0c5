//! The requests to verify and to erase a node's store and log.
//!
//! An index node has no periods of its own. Storage nodes ask for passes as their
//! `--scrub-period` and `--erasure-period` require.

use std::time::Duration;

use groupstore_rpc::{Lane, Method};
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};

/// Starts a pass unless one satisfies `trigger`, and reports on it. May be repeated.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RunStorePass {
    pub kind: PassKind,
    pub trigger: PassTrigger,
}

impl Method for RunStorePass {
    const ID: u16 = 0x0240;
    const LANE: Lane = Lane::Control;
    type Response = PassStatus;
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PassKind {
    /// Reads every file. A node with a corrupt store is rebuilt from its peers.
    Verify,
    /// Also removes from every file what was deleted before the pass began.
    Erase,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum PassTrigger {
    /// Needs a pass that began at most `max_age` ago.
    Periodic { max_age: Duration },
    /// Needs a pass that began after the first request with `request_id`.
    Requested { request_id: u64 },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PassStatus {
    pub node_id: NodeId,
    pub is_finished: bool,
    pub done_bytes: u64,
    pub total_bytes: u64,
    /// Why the pass is waiting, or why its last attempt failed.
    pub blocker: Option<String>,
}
