//! Key distributions.

use std::sync::atomic::{AtomicU64, Ordering};

use rand::RngExt;
use rand_distr::Zipf;

const ZIPF_EXPONENT: f64 = 0.99;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum KeyDistribution {
    /// New keys in random order
    Random,
    /// New keys in ascending order
    Sequential,
    /// Overwrites, where a few keys are far busier than the rest
    Zipf,
}

pub struct KeyGenerator {
    distribution: KeyDistribution,
    /// Keeps the keys of separate runs apart.
    run_id: u32,
    next_number: AtomicU64,
    zipf: Zipf<f64>,
}

impl KeyGenerator {
    pub fn new(distribution: KeyDistribution, key_count: u64) -> anyhow::Result<Self> {
        let zipf = Zipf::new(key_count as f64, ZIPF_EXPONENT)?;
        Ok(Self { distribution, run_id: rand::random(), next_number: AtomicU64::new(0), zipf })
    }

    pub fn generate_key(&self) -> String {
        let number = match self.distribution {
            KeyDistribution::Random => rand::random(),
            KeyDistribution::Sequential => self.next_number.fetch_add(1, Ordering::Relaxed),
            KeyDistribution::Zipf => rand::rng().sample(self.zipf) as u64,
        };
        format!("photos/{:08x}/{number:016x}.jpg", self.run_id)
    }
}
