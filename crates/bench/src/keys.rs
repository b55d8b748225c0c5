//! Chooses the keys to write, read and delete.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rand::RngExt;
use rand_distr::Zipf;

use crate::signer::encode_component;

const ZIPF_EXPONENT: f64 = 0.99;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum KeyDistribution {
    /// In random order; every PUT has a new key
    Random,
    /// In ascending order; every PUT has a new key
    Sequential,
    /// A few of --key-count keys are far busier than the rest
    Zipf,
}

pub struct KeyGenerator {
    distribution: KeyDistribution,
    /// Random by default, which keeps the keys of separate runs apart.
    prefix: String,
    key_count: u64,
    next_number: AtomicU64,
    zipf: Zipf<f64>,
}

impl KeyGenerator {
    pub fn new(distribution: KeyDistribution, key_count: u64) -> anyhow::Result<Self> {
        let zipf = Zipf::new(key_count as f64, ZIPF_EXPONENT)?;
        let prefix = format!("photos/{:08x}/", rand::random::<u32>());
        Ok(Self { distribution, prefix, key_count, next_number: AtomicU64::new(0), zipf })
    }

    /// `None` keeps the random prefix.
    pub fn with_prefix(self, prefix: Option<String>) -> Self {
        Self { prefix: prefix.unwrap_or(self.prefix), ..self }
    }

    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    pub fn format_key(&self, number: u64) -> String {
        format!("{}{number:016x}.jpg", self.prefix)
    }

    pub fn generate_key(&self) -> String {
        self.format_key(self.generate_number())
    }

    /// Returns a number in `1..=key_count`.
    pub fn choose_number(&self) -> u64 {
        self.generate_number() % self.key_count + 1
    }

    /// Returns each number in `1..=key_count` once, in a scattered order.
    pub fn take_number(&self) -> Option<u64> {
        /// A prime above any key count, so that multiplying by it permutes the numbers.
        const MULTIPLIER: u128 = (1 << 61) - 1;
        let index = self.next_number.fetch_add(1, Ordering::Relaxed);
        let number = u128::from(index) * MULTIPLIER % u128::from(self.key_count) + 1;
        (index < self.key_count).then_some(number as u64)
    }

    fn generate_number(&self) -> u64 {
        match self.distribution {
            KeyDistribution::Random => rand::random(),
            KeyDistribution::Sequential => self.next_number.fetch_add(1, Ordering::Relaxed),
            KeyDistribution::Zipf => rand::rng().sample(self.zipf) as u64,
        }
    }
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum DeleteOrder {
    Oldest,
    Uniform,
}

pub struct LiveObject {
    /// With the query that selects the object's version, if it has one.
    pub path: String,
    pub size: usize,
}

impl LiveObject {
    pub fn new(path: String, version_id: Option<&String>, size: usize) -> Self {
        let path = match version_id {
            Some(id) => format!("{path}?versionId={}", encode_component(id)),
            None => path,
        };
        Self { path, size }
    }
}

/// The objects that were written and not yet deleted.
pub struct LiveObjects {
    order: DeleteOrder,
    max_count: usize,
    objects: Mutex<VecDeque<LiveObject>>,
    total_size: AtomicU64,
}

impl LiveObjects {
    pub fn new(order: DeleteOrder, max_count: usize) -> Self {
        Self { order, max_count, objects: Mutex::default(), total_size: 0.into() }
    }

    pub fn sum_sizes(&self) -> u64 {
        self.total_size.load(Ordering::Relaxed)
    }

    /// Counts an acknowledged object, which may still await its read-back.
    pub fn add_size(&self, size: usize) {
        self.total_size.fetch_add(size as u64, Ordering::Relaxed);
    }

    pub fn add_object(&self, object: LiveObject) {
        self.add_size(object.size);
        self.objects.lock().push_back(object);
    }

    /// Adds `new_object`, whose size is already counted. Returns the one to delete once there are
    /// more than `max_count`.
    pub fn replace_object(&self, new_object: LiveObject) -> Option<LiveObject> {
        let mut objects = self.objects.lock();
        objects.push_back(new_object);
        let object = match (self.order, objects.len()) {
            (_, count) if count <= self.max_count => None,
            (DeleteOrder::Oldest, _) => objects.pop_front(),
            (DeleteOrder::Uniform, count) => objects.swap_remove_back(rand::random_range(0..count)),
        }?;
        self.total_size.fetch_sub(object.size as u64, Ordering::Relaxed);
        Some(object)
    }
}

#[cfg(test)]
#[test]
fn each_number_is_taken_once() {
    for key_count in [1, 2, 1000, 1024] {
        let keys = KeyGenerator::new(KeyDistribution::Random, key_count).unwrap();
        let mut numbers = Vec::from_iter(std::iter::from_fn(|| keys.take_number()));
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(1..=key_count));
    }
}
