//! Turns this process's metrics into rates, and rates into latency quantiles.

use std::collections::BTreeMap;
use std::time::Duration;

use prometheus::proto::Metric;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Metrics by label value, or by name if they have no label. Holds either totals or rates.
#[derive(Default, Clone, Serialize, Deserialize)]
pub struct Sample {
    counters: BTreeMap<String, f64>,
    gauges: BTreeMap<String, f64>,
    failures: BTreeMap<Failure, f64>,
    operations: Histograms,
    stages: Histograms,
    batches: Histograms,
}

/// The labels of `groupstore_failed_requests_total`.
#[derive(Default, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Failure {
    pub operation: String,
    pub reason: String,
    /// `false` if the client has exceeded a limit, or raced with another client.
    pub is_caused_by_cluster: bool,
    /// The access key that has exceeded its limit.
    pub access_key: Option<String>,
    /// The bucket that has reached its quota.
    pub bucket: Option<String>,
}

impl Failure {
    fn read_metric(metric: &Metric) -> Self {
        let find_label = |name| {
            let label = metric.get_label().iter().find(|label| label.name() == name)?;
            Some(label.value().to_owned()).filter(|value| !value.is_empty())
        };
        Self {
            operation: find_label("operation").unwrap_or_default(),
            reason: find_label("reason").unwrap_or_default(),
            is_caused_by_cluster: find_label("cause").as_deref() != Some("client"),
            access_key: find_label("access_key"),
            bucket: find_label("bucket"),
        }
    }
}

type Histograms = BTreeMap<String, Histogram>;

#[derive(Default, Clone, Serialize, Deserialize)]
struct Histogram {
    count: f64,
    sum: f64,
    buckets: Vec<Bucket>,
}

#[derive(Default, Clone, Copy, Serialize, Deserialize)]
struct Bucket {
    upper_bound: f64,
    cumulative_count: f64,
}

#[derive(Serialize)]
pub struct Distribution {
    pub rate: f64,
    pub mean: f64,
    pub p50: f64,
    pub p99: f64,
}

/// A distribution without observations is absent.
#[derive(Default, Serialize)]
pub struct Activity {
    pub rates: BTreeMap<String, f64>,
    gauges: BTreeMap<String, f64>,
    #[serde(skip)]
    pub failures: BTreeMap<Failure, f64>,
    pub operations: BTreeMap<String, Distribution>,
    stages: BTreeMap<String, Distribution>,
    batches: BTreeMap<String, Distribution>,
}

impl Histogram {
    fn read_metric(metric: &Metric) -> Self {
        let histogram = metric.get_histogram();
        let buckets = histogram.get_bucket().iter().map(|bucket| Bucket {
            upper_bound: bucket.upper_bound(),
            cumulative_count: bucket.cumulative_count() as f64,
        });
        let count = histogram.get_sample_count() as f64;
        Self { count, sum: histogram.get_sample_sum(), buckets: buckets.collect() }
    }

    fn add_scaled(&mut self, other: &Self, factor: f64) {
        self.count += other.count * factor;
        self.sum += other.sum * factor;
        self.buckets.resize(other.buckets.len(), Bucket::default());
        for (bucket, added) in self.buckets.iter_mut().zip(&other.buckets) {
            bucket.upper_bound = added.upper_bound;
            bucket.cumulative_count += added.cumulative_count * factor;
        }
    }

    /// Interpolates within a bucket, as Prometheus does.
    fn estimate_quantile(&self, fraction: f64) -> f64 {
        let rank = self.count * fraction;
        let mut lower = Bucket::default();
        for &bucket in &self.buckets {
            if bucket.cumulative_count >= rank {
                let position = (rank - lower.cumulative_count)
                    / (bucket.cumulative_count - lower.cumulative_count);
                return lower.upper_bound + (bucket.upper_bound - lower.upper_bound) * position;
            }
            lower = bucket;
        }
        lower.upper_bound
    }
}

impl Sample {
    /// Returns the totals since the process started.
    pub fn gather_totals() -> Self {
        let mut sample = Self::default();
        for family in prometheus::gather() {
            for metric in family.get_metric() {
                let label = metric.get_label().first();
                let key = label.map_or(family.name(), |label| label.value()).to_owned();
                let histograms = match family.name() {
                    "groupstore_events_total" => {
                        sample.counters.insert(key, metric.get_counter().get_value());
                        continue;
                    }
                    "groupstore_failed_requests_total" => {
                        let count = metric.get_counter().get_value();
                        sample.failures.insert(Failure::read_metric(metric), count);
                        continue;
                    }
                    "groupstore_state" | "process_resident_memory_bytes" => {
                        sample.gauges.insert(key, metric.get_gauge().get_value());
                        continue;
                    }
                    "groupstore_request_seconds" => &mut sample.operations,
                    "groupstore_stage_seconds" => &mut sample.stages,
                    "groupstore_batch_size" => &mut sample.batches,
                    _ => continue,
                };
                histograms.insert(key, Histogram::read_metric(metric));
            }
        }
        // The exported counter has whole seconds only.
        let cpu_time =
            Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        sample.counters.insert("process_cpu_seconds_total".into(), cpu_time.as_secs_f64());
        sample
    }

    /// Returns the rates between the totals `earlier` and `self`, with the gauges of `self`.
    pub fn compute_rates(&self, earlier: &Self, interval: Duration) -> Self {
        let mut difference = self.clone();
        difference.add_scaled(earlier, -1.0);
        difference.failures.retain(|_, count| *count > 0.0);
        for histograms in difference.list_histograms_mut() {
            histograms.retain(|_, histogram| histogram.count > 0.0);
        }
        let mut rates = Self { gauges: self.gauges.clone(), ..Self::default() };
        rates.add_scaled(&difference, interval.as_secs_f64().recip());
        rates
    }

    fn list_histograms_mut(&mut self) -> [&mut Histograms; 3] {
        [&mut self.operations, &mut self.stages, &mut self.batches]
    }

    /// Leaves the gauges alone.
    pub fn add_scaled(&mut self, other: &Self, factor: f64) {
        for (key, value) in &other.counters {
            *self.counters.entry(key.clone()).or_default() += value * factor;
        }
        for (failure, value) in &other.failures {
            *self.failures.entry(failure.clone()).or_default() += value * factor;
        }
        let terms = [&other.operations, &other.stages, &other.batches];
        for (sums, terms) in self.list_histograms_mut().into_iter().zip(terms) {
            for (key, histogram) in terms {
                sums.entry(key.clone()).or_default().add_scaled(histogram, factor);
            }
        }
    }
}

impl From<Sample> for Activity {
    fn from(rates: Sample) -> Self {
        let summarize = |histograms: Histograms| {
            let describe = |histogram: Histogram| Distribution {
                rate: histogram.count,
                mean: histogram.sum / histogram.count,
                p50: histogram.estimate_quantile(0.5),
                p99: histogram.estimate_quantile(0.99),
            };
            histograms.into_iter().map(|(key, histogram)| (key, describe(histogram))).collect()
        };
        Self {
            rates: rates.counters,
            gauges: rates.gauges,
            failures: rates.failures,
            operations: summarize(rates.operations),
            stages: summarize(rates.stages),
            batches: summarize(rates.batches),
        }
    }
}

#[cfg(test)]
mod tests {
    use groupstore_runtime::metrics::get_request_histogram;

    use super::*;

    #[test]
    fn each_operation_has_quantiles_within_a_tenth_and_an_idle_one_has_none() {
        get_request_histogram("Idle").observe(1.0);
        let earlier = Sample::gather_totals();
        let latencies = [0.0018, 0.274, 0.926, 40.0];
        for latency in latencies {
            (0..100).for_each(|_| get_request_histogram(&latency.to_string()).observe(latency));
        }
        let rates = Sample::gather_totals().compute_rates(&earlier, Duration::from_secs(2));
        let Activity { operations, .. } = rates.into();
        assert!(!operations.contains_key("Idle"));
        for latency in latencies {
            let Distribution { rate, p50, p99, .. } = operations[&latency.to_string()];
            assert_eq!(rate, 50.0);
            assert!([p50, p99].iter().all(|quantile| (quantile / latency - 1.0).abs() < 0.1));
        }
    }
}
