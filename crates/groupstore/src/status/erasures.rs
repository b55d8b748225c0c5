//! The erasures that have no receipt yet.

use groupstore_controller::ControllerClient;
use groupstore_erasure::{ErasureClient, QueueStatus};
use groupstore_object_store::create_deadline;
use tokio::time::{Instant, timeout_at};

use super::report::{ClusterReport, Health};

pub async fn fetch_erasures(
    controller: &ControllerClient,
    deadline: Instant,
) -> anyhow::Result<QueueStatus> {
    let client = ErasureClient { controller: controller.clone(), get_deadline: create_deadline };
    Ok(timeout_at(deadline, client.fetch_status()).await??)
}

impl ClusterReport {
    pub(super) fn add_erasures(&mut self, erasures: anyhow::Result<QueueStatus>) {
        match &erasures {
            Ok(QueueStatus { overdue_count: 0, .. }) => {}
            Ok(QueueStatus { overdue_count, .. }) => self.add_problem(
                Health::Degraded,
                format!("{overdue_count} erasures are past their deadline"),
            ),
            Err(error) => self.add_problem(
                Health::Degraded,
                format!("the pending erasures are unknown: {error}"),
            ),
        }
        self.erasures = erasures.ok();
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

#[cfg(test)]
mod tests {
    use super::*;

    fn list_problems(erasures: anyhow::Result<QueueStatus>) -> Vec<String> {
        let mut report = ClusterReport::default();
        report.add_erasures(erasures);
        assert_eq!(report.health == Health::Healthy, report.problems.is_empty());
        report.problems.iter().map(ToString::to_string).collect()
    }

    #[test]
    fn overdue_and_unknown_erasures_are_problems() {
        let create_status =
            |overdue_count| Ok(QueueStatus { summary: Default::default(), overdue_count });
        assert!(list_problems(create_status(0)).is_empty());
        assert_eq!(list_problems(create_status(2)), ["2 erasures are past their deadline"]);
        let problems = list_problems(Err(anyhow::anyhow!("timeout")));
        assert_eq!(problems, ["the pending erasures are unknown: timeout"]);
    }
}
