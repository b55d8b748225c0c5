//! Runs one job per Raft group on the runtime's threads.

use std::collections::BTreeMap;

use tokio::task::JoinSet;

use crate::Error;

/// Runs up to `max_job_count` of `jobs` at once, and returns their outputs in order. The first
/// error cancels the other jobs.
pub(crate) async fn run_in_parallel<T: Send + 'static>(
    jobs: impl IntoIterator<Item = impl Future<Output = Result<T, Error>> + Send + 'static>,
    max_job_count: usize,
) -> Result<Vec<T>, Error> {
    let mut jobs = jobs.into_iter().enumerate();
    let mut tasks = JoinSet::new();
    let mut outputs = BTreeMap::new();
    loop {
        for (index, job) in jobs.by_ref().take(max_job_count - tasks.len()) {
            tasks.spawn(async move { (index, job.await) });
        }
        let Some(task_result) = tasks.join_next().await else {
            return Ok(outputs.into_values().collect());
        };
        let (index, job_result) = task_result.map_err(std::io::Error::from)?;
        outputs.insert(index, job_result?);
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn jobs_overlap_up_to_the_limit_and_the_first_error_ends_them() {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    let run_job = async |seconds: u64| {
        sleep(Duration::from_secs(seconds)).await;
        if seconds == 0 { Err(Error::NoLostShard) } else { Ok(seconds) }
    };
    let start = Instant::now();
    assert_eq!(run_in_parallel([5, 1, 2, 4].map(run_job), 2).await.unwrap(), [5, 1, 2, 4]);
    assert_eq!(start.elapsed().as_secs(), 7);
    let result = run_in_parallel([5, 0].map(run_job), 2).await;
    assert!(matches!(result, Err(Error::NoLostShard)));
    assert_eq!(start.elapsed().as_secs(), 7);
}
