//! Derives problems from what clients get. Each operation is judged alone, so that many successful
//! downloads cannot hide that every upload fails.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::report::{ClusterReport, Health};
use super::sample::{Activity, Failure};

/// The cluster is unavailable while it fails more than this share of any operation's requests.
const MAX_FAILED_REQUEST_SHARE: f64 = 0.01;
/// The gateway's label for a connection that it refused before it read a request.
const UNKNOWN_OPERATION: &str = "Unknown";
const INTERNAL_ERROR_REASON: &str = "internal_error";

/// Rates are per second.
#[derive(Default, Serialize)]
pub struct OperationReport {
    pub answer_rate: f64,
    /// Includes the refusals that clients cause.
    pub failure_rate: f64,
    /// Of the answers, in seconds. `None` without an answer, like `p99`.
    pub p50: Option<f64>,
    pub p99: Option<f64>,
}

#[derive(Serialize)]
pub struct FailureReport {
    #[serde(flatten)]
    pub failure: Failure,
    /// Per second.
    pub rate: f64,
}

impl ClusterReport {
    pub(super) fn add_requests(&mut self, total: &Activity) {
        for (name, answers) in &total.operations {
            let operation = self.operations.entry(name.clone()).or_default();
            operation.answer_rate = answers.rate;
            operation.p50 = Some(answers.p50);
            operation.p99 = Some(answers.p99);
        }
        let mut cluster_failures = BTreeMap::<&str, BTreeMap<&str, f64>>::new();
        for (failure, &rate) in &total.failures {
            self.operations.entry(failure.operation.clone()).or_default().failure_rate += rate;
            self.failures.push(FailureReport { failure: failure.clone(), rate });
            if failure.is_caused_by_cluster {
                let reasons = cluster_failures.entry(&failure.operation).or_default();
                *reasons.entry(&failure.reason).or_default() += rate;
            }
        }
        self.failures.sort_by(|left, right| right.rate.total_cmp(&left.rate));
        for (operation, rates_by_reason) in cluster_failures {
            self.add_failing_operation(operation, rates_by_reason);
        }
    }

    fn add_failing_operation(&mut self, operation: &str, rates_by_reason: BTreeMap<&str, f64>) {
        let failure_rate: f64 = rates_by_reason.values().sum();
        let (subject, answer_rate) = match operation {
            UNKNOWN_OPERATION => {
                ("all", self.operations.values().map(|other| other.answer_rate).sum())
            }
            _ => (operation, self.operations[operation].answer_rate),
        };
        let failed_share = failure_rate / (failure_rate + answer_rate);
        let reasons = BTreeSet::from_iter(rates_by_reason.into_keys());
        let health = if failed_share > MAX_FAILED_REQUEST_SHARE {
            self.failing_operation_count += 1;
            Health::Unavailable
        } else if reasons.contains(INTERNAL_ERROR_REASON) {
            Health::Degraded
        } else {
            return;
        };
        let description = format!(
            "{:.1}% of {subject} requests fail: {failure_rate:.1} per second, with {}",
            100.0 * failed_share,
            Vec::from_iter(reasons).join(" and "),
        );
        self.add_problem(health, description);
    }
}

#[cfg(test)]
mod tests {
    use super::super::sample::Distribution;
    use super::*;

    /// 1,000 GETs per second succeed, and 2 requests per second fail as the arguments describe.
    fn derive_health(operation: &str, reason: &str, is_caused_by_cluster: bool) -> Health {
        let mut total = Activity::default();
        let answers = Distribution { rate: 1000.0, mean: 0.001, p50: 0.001, p99: 0.001 };
        total.operations.insert("GetObject".into(), answers);
        let (operation, reason) = (operation.into(), reason.into());
        let failure = Failure { operation, reason, is_caused_by_cluster, ..Failure::default() };
        total.failures.insert(failure, 2.0);
        let mut report = ClusterReport::default();
        report.add_requests(&total);
        report.health
    }

    #[test]
    fn health_follows_the_failed_share_of_each_operation() {
        assert_eq!(derive_health("PutObject", "storage_busy", true), Health::Unavailable);
        assert_eq!(derive_health("GetObject", "storage_busy", true), Health::Healthy);
        assert_eq!(derive_health("GetObject", "internal_error", true), Health::Degraded);
        assert_eq!(derive_health("Unknown", "connections", true), Health::Healthy);
        assert_eq!(derive_health("PutObject", "quota", false), Health::Healthy);
    }
}
