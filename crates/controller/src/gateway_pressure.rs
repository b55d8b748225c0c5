//! Tells each gateway how overloaded the others are, so that all aim for the same latency.
//!
//! One index node keeps the latest reports in memory. A gateway that cannot reach it decides alone.

use std::collections::BTreeMap;
use std::ops::Add;
use std::time::Duration;

use groupstore_rpc::{Lane, Method, Request, Router};
use groupstore_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{ControllerClient, Role};

pub const PRESSURE_EXCHANGE_INTERVAL: Duration = Duration::from_millis(100);
/// Also the timeout of an exchange.
const MAX_REPORT_AGE: Duration = Duration::from_millis(500);

/// The demand for uploads at one or several gateways.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct PressureReport {
    /// First attempts per second.
    pub requested_rate: f64,
    /// The highest `requested_rate` of a single gateway.
    pub max_requested_rate: f64,
    /// The sum of each gateway's `requested_rate` times its pressure.
    pub weighted_pressure: f64,
    /// Whether any of them refuses uploads.
    pub is_shedding: bool,
}

impl Add for PressureReport {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            requested_rate: self.requested_rate + other.requested_rate,
            max_requested_rate: self.max_requested_rate.max(other.max_requested_rate),
            weighted_pressure: self.weighted_pressure + other.weighted_pressure,
            is_shedding: self.is_shedding || other.is_shedding,
        }
    }
}

/// The response is the sum of the other gateways' reports.
#[derive(Serialize, Deserialize)]
struct ExchangePressure {
    node_id: NodeId,
    report: PressureReport,
}

impl Method for ExchangePressure {
    const ID: u16 = 0x0418;
    const LANE: Lane = Lane::Control;
    type Response = PressureReport;
}

struct ReceivedReport {
    report: PressureReport,
    received_at: Instant,
}

#[derive(Default)]
struct ReportTable(BTreeMap<NodeId, ReceivedReport>);

impl ReportTable {
    fn exchange_report(&mut self, message: ExchangePressure, now: Instant) -> PressureReport {
        let ExchangePressure { node_id, report } = message;
        self.0.retain(|id, other| *id != node_id && now < other.received_at + MAX_REPORT_AGE);
        let sum = self.0.values().fold(PressureReport::default(), |sum, other| sum + other.report);
        self.0.insert(node_id, ReceivedReport { report, received_at: now });
        sum
    }
}

pub(crate) fn add_pressure_handler(router: &mut Router) {
    let table = Mutex::new(ReportTable::default());
    router.add_handler(move |request: Request<ExchangePressure>, responder| {
        responder.respond(&table.lock().exchange_report(request.message, Instant::now()))
    });
}

impl ControllerClient {
    /// Sends the `report` of the gateway `node_id`. Returns the sum of the other gateways' reports,
    /// or `None` if the index node that keeps them does not answer.
    pub async fn exchange_pressure(
        &self,
        node_id: NodeId,
        report: PressureReport,
    ) -> Option<PressureReport> {
        let map = self.get_cached_map()?;
        let (_, node) = map.list_nodes(Role::Index).find(|(_, node)| node.is_up)?;
        let message = &ExchangePressure { node_id, report };
        self.rpc_client().call(&node.address, message, Instant::now() + MAX_REPORT_AGE).await.ok()
    }
}

#[cfg(test)]
#[test]
fn response_sums_the_latest_reports_of_the_other_gateways_until_they_expire() {
    let mut table = ReportTable::default();
    let start = Instant::now();
    let create_report = |rate| PressureReport {
        requested_rate: rate,
        weighted_pressure: rate / 2.0,
        ..Default::default()
    };
    let mut exchange_rate = |id, rate, elapsed| {
        let message = ExchangePressure { node_id: NodeId(id), report: create_report(rate) };
        table.exchange_report(message, start + elapsed)
    };
    assert_eq!(exchange_rate(1, 1.0, Duration::ZERO), create_report(0.0));
    assert_eq!(exchange_rate(2, 2.0, Duration::ZERO), create_report(1.0));
    assert_eq!(exchange_rate(2, 4.0, MAX_REPORT_AGE / 2), create_report(1.0));
    assert_eq!(exchange_rate(3, 8.0, MAX_REPORT_AGE / 2), create_report(5.0));
    assert_eq!(exchange_rate(3, 8.0, MAX_REPORT_AGE), create_report(4.0));
}
