//! What a node reports about itself: its recent activity, its problems, its disks and its clock.
//!
//! Each node keeps its own window of samples, so every viewer gets current rates with one request.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_archive::LAG_GAUGE_NAME;
use groupstore_controller::ClusterMap;
use groupstore_rpc::{Client, Lane, Method, Request, Router};
use groupstore_runtime::Environment;
use groupstore_runtime::metrics::get_state_gauge;
use groupstore_runtime::problems::{list_problems, register_problem_metric};
use groupstore_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::disks::{DiskHealth, list_disk_health};
use super::sample::Sample;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Rates are averages over this many intervals.
const WINDOW_INTERVAL_COUNT: usize = 5;

#[derive(Serialize, Deserialize)]
struct GetNodeHealth;

impl Method for GetNodeHealth {
    const ID: u16 = 0x0411;
    const LANE: Lane = Lane::Control;
    type Response = NodeHealth;
}

#[derive(Serialize, Deserialize)]
pub struct NodeHealth {
    /// `None` during the node's first second.
    pub rates: Option<Sample>,
    pub problems: Vec<String>,
    pub disks: Vec<DiskHealth>,
    pub metrics_address: Option<String>,
    /// The node's wall clock. [`fetch_node_health`] subtracts the caller's from it.
    pub clock_offset_ms: i64,
    /// Of the Raft groups that the node leads.
    pub archive_lag_ms: u64,
    /// Whether a signal has asked the node to stop.
    pub is_stopping: bool,
}

struct TimedSample {
    time: std::time::Instant,
    totals: Sample,
}

pub fn add_health_handler(
    router: &mut Router,
    environment: Environment,
    metrics_address: Option<String>,
) {
    register_problem_metric();
    let latest_rates = Arc::new(Mutex::new(None));
    let published_rates = latest_rates.clone();
    std::thread::spawn(move || publish_rates(&published_rates));
    router.add_handler(move |_: Request<GetNodeHealth>, responder| {
        responder.respond(&NodeHealth {
            rates: latest_rates.lock().clone(),
            problems: list_problems(),
            disks: list_disk_health(),
            metrics_address: metrics_address.clone(),
            clock_offset_ms: environment.system.get_unix_time_ms() as i64,
            archive_lag_ms: get_state_gauge(LAG_GAUGE_NAME).get() as u64,
            is_stopping: crate::node::lifecycle::is_stopping(),
        })
    });
}

fn publish_rates(latest_rates: &Mutex<Option<Sample>>) {
    let mut window = VecDeque::<TimedSample>::new();
    loop {
        let sample =
            TimedSample { time: std::time::Instant::now(), totals: Sample::gather_totals() };
        let rates = (window.front())
            .map(|first| sample.totals.compute_rates(&first.totals, sample.time - first.time));
        *latest_rates.lock() = rates;
        if window.len() == WINDOW_INTERVAL_COUNT {
            window.pop_front();
        }
        window.push_back(sample);
        std::thread::sleep(SAMPLE_INTERVAL);
    }
}

/// Returns the nodes that answer before `deadline`.
pub async fn fetch_node_health(
    client: &Client,
    map: &ClusterMap,
    deadline: Instant,
) -> BTreeMap<NodeId, NodeHealth> {
    // The node that answers at the address of a superseded one is its successor.
    let nodes = map.nodes.iter().filter(|(node_id, _)| !map.is_superseded(**node_id));
    let calls = nodes.map(async |(&node_id, node)| {
        let mut health = client.call(&node.address, &GetNodeHealth, deadline).await.ok()?;
        health.clock_offset_ms -= client.environment().system.get_unix_time_ms() as i64;
        Some((node_id, health))
    });
    join_all(calls).await.into_iter().flatten().collect()
}
