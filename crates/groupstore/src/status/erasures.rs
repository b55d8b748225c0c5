//! The erasures that have no receipt yet.

use groupstore_controller::ControllerClient;
use groupstore_erasure::{ErasureClient, QueueStatus};
use groupstore_object_store::get_deadline;
use tokio::time::{Instant, timeout_at};

use super::report::{ClusterReport, Health};

/// Returns `None` if the controller does not answer, which is reported as a problem of its own.
pub async fn fetch_erasures(
    controller: &ControllerClient,
    deadline: Instant,
) -> Option<QueueStatus> {
    let client = ErasureClient { controller: controller.clone(), get_deadline };
    timeout_at(deadline, client.fetch_status()).await.ok()?.ok()
}

impl ClusterReport {
    pub(super) fn add_erasures(&mut self, erasures: Option<QueueStatus>) {
        if let Some(QueueStatus { overdue_count: count @ 1.., .. }) = erasures {
            self.add_problem(Health::Degraded, format!("{count} erasures are past their deadline"));
        }
        self.erasures = erasures;
    }

    /// Returns `None` unless an erasure is pending.
    pub(super) fn describe_erasures(&self) -> Option<String> {
        let QueueStatus { summary, overdue_count } = self.erasures.as_ref()?;
        let mut text = format!(
            "{} pending, of which {} are still being removed and {overdue_count} are overdue",
            summary.pending_count, summary.removing_count
        );
        for blocker in summary.blockers.removal.iter().chain(&summary.blockers.pass) {
            text += &format!("; blocked: {blocker}");
        }
        (summary.pending_count > 0).then_some(text)
    }
}
