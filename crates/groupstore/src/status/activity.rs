//! Turns successive samples of every node's metrics into rates and latency quantiles.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use groupstore_controller::ClusterMap;
use groupstore_rpc::{Client, Lane, Method, Request, Router};
use groupstore_types::NodeId;
use prometheus::proto::MetricType;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::report::RESPONSE_TIMEOUT;

#[derive(Serialize, Deserialize)]
struct GetMetrics;

impl Method for GetMetrics {
    const ID: u16 = 0x0411;
    const LANE: Lane = Lane::Control;
    type Response = Sample;
}

/// Metrics by label value, or by name if they have no label. Holds either totals or rates.
#[derive(Default, Serialize, Deserialize)]
struct Sample {
    counters: BTreeMap<String, f64>,
    gauges: BTreeMap<String, f64>,
    stages: BTreeMap<String, Histogram>,
    batches: BTreeMap<String, Histogram>,
}

#[derive(Default, Serialize, Deserialize)]
struct Histogram {
    count: f64,
    sum: f64,
    /// Upper bounds and cumulative counts.
    buckets: Vec<(f64, f64)>,
}

#[derive(Serialize)]
struct Distribution {
    rate: f64,
    mean: f64,
    p50: f64,
    p99: f64,
}

#[derive(Serialize)]
struct Activity {
    rates: BTreeMap<String, f64>,
    gauges: BTreeMap<String, f64>,
    stages: BTreeMap<String, Distribution>,
    batches: BTreeMap<String, Distribution>,
}

#[derive(Serialize)]
pub struct ClusterActivity {
    total: Activity,
    /// The nodes that answered both of the last two rounds.
    nodes: BTreeMap<NodeId, Activity>,
}

pub fn add_metrics_handler(router: &mut Router) {
    router.add_handler(|_: Request<GetMetrics>, responder| responder.respond(&Sample::gather()));
}

impl Histogram {
    fn add_scaled(&mut self, other: &Self, factor: f64) {
        self.count += other.count * factor;
        self.sum += other.sum * factor;
        self.buckets.resize(other.buckets.len(), (0.0, 0.0));
        for (bucket, (bound, count)) in self.buckets.iter_mut().zip(&other.buckets) {
            *bucket = (*bound, bucket.1 + count * factor);
        }
    }

    /// Interpolates within a bucket, as Prometheus does.
    fn estimate_quantile(&self, fraction: f64) -> f64 {
        let rank = self.count * fraction;
        let (mut lower_bound, mut lower_count) = (0.0, 0.0);
        for &(bound, count) in &self.buckets {
            if count >= rank {
                return lower_bound
                    + (bound - lower_bound) * (rank - lower_count) / (count - lower_count);
            }
            (lower_bound, lower_count) = (bound, count);
        }
        lower_bound
    }
}

impl Sample {
    fn gather() -> Self {
        let mut sample = Self::default();
        for family in prometheus::gather() {
            for metric in family.get_metric() {
                let key = metric
                    .get_label()
                    .first()
                    .map_or(family.name(), |label| label.value())
                    .to_owned();
                let read_histogram = || {
                    let histogram = metric.get_histogram();
                    let buckets = histogram.get_bucket().iter();
                    Histogram {
                        count: histogram.get_sample_count() as f64,
                        sum: histogram.get_sample_sum(),
                        buckets: buckets
                            .map(|bucket| (bucket.upper_bound(), bucket.cumulative_count() as f64))
                            .collect(),
                    }
                };
                match (family.get_field_type(), family.name()) {
                    (MetricType::COUNTER, _) => {
                        _ = sample.counters.insert(key, metric.get_counter().get_value())
                    }
                    (MetricType::GAUGE, _) => {
                        _ = sample.gauges.insert(key, metric.get_gauge().get_value())
                    }
                    (_, "groupstore_stage_seconds") => {
                        _ = sample.stages.insert(key, read_histogram())
                    }
                    (_, "groupstore_batch_size") => {
                        _ = sample.batches.insert(key, read_histogram())
                    }
                    _ => {}
                }
            }
        }
        // The exported counter has whole seconds only.
        let cpu_time =
            Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        sample.counters.insert("process_cpu_seconds_total".into(), cpu_time.as_secs_f64());
        sample
    }

    /// Leaves the gauges alone.
    fn add_scaled(&mut self, other: &Self, factor: f64) {
        for (key, value) in &other.counters {
            *self.counters.entry(key.clone()).or_default() += value * factor;
        }
        for (sums, terms) in
            [(&mut self.stages, &other.stages), (&mut self.batches, &other.batches)]
        {
            for (key, histogram) in terms {
                sums.entry(key.clone()).or_default().add_scaled(histogram, factor);
            }
        }
    }
}

impl From<Sample> for Activity {
    fn from(rates: Sample) -> Self {
        let summarize = |histograms: BTreeMap<String, Histogram>| {
            let describe = |histogram: Histogram| Distribution {
                rate: histogram.count,
                mean: histogram.sum / histogram.count,
                p50: histogram.estimate_quantile(0.5),
                p99: histogram.estimate_quantile(0.99),
            };
            let active = histograms.into_iter().filter(|(_, histogram)| histogram.count > 0.0);
            active.map(|(key, histogram)| (key, describe(histogram))).collect()
        };
        Self {
            rates: rates.counters,
            gauges: rates.gauges,
            stages: summarize(rates.stages),
            batches: summarize(rates.batches),
        }
    }
}

#[derive(Default)]
pub struct ActivityTracker {
    /// Keyed by node and registration, because a restart resets the totals.
    samples: BTreeMap<(NodeId, u64), (Instant, Sample)>,
}

impl ActivityTracker {
    /// Returns the activity since the previous call.
    pub async fn measure_activity(&mut self, client: &Client, map: &ClusterMap) -> ClusterActivity {
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        let responses = join_all(map.nodes.iter().map(|(&node_id, node)| async move {
            let sample = client.call(&node.address, &GetMetrics, deadline).await.ok()?;
            (!map.is_superseded(node_id))
                .then(|| ((node_id, node.registration_id), (Instant::now(), sample)))
        }));
        let previous_samples =
            std::mem::replace(&mut self.samples, responses.await.into_iter().flatten().collect());
        let (mut total, mut nodes) = (Sample::default(), BTreeMap::new());
        for (key @ (node_id, _), (time, sample)) in &self.samples {
            let Some((previous_time, previous)) = previous_samples.get(key) else { continue };
            let factor = 1.0 / (*time - *previous_time).as_secs_f64();
            let mut rates = Sample { gauges: sample.gauges.clone(), ..Sample::default() };
            rates.add_scaled(sample, factor);
            rates.add_scaled(previous, -factor);
            total.add_scaled(&rates, 1.0);
            nodes.insert(*node_id, rates.into());
        }
        ClusterActivity { total: total.into(), nodes }
    }
}
