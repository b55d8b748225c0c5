//! The one seeded generator behind every choice in a run.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{Rng, RngExt, SeedableRng};

#[derive(Clone)]
pub struct Random(Arc<Mutex<Xoshiro256PlusPlus>>);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed))))
    }

    pub fn draw_number<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().random_range(range)
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.0.lock().random_bool(probability)
    }

    /// Log-uniform, so that each order of magnitude is equally likely.
    pub fn draw_duration(&self, range_ms: Range<u64>) -> Duration {
        let exponent = self.draw_number(range_ms.start.ilog2()..=(range_ms.end - 1).ilog2());
        let range_ms = range_ms.start.max(1 << exponent)..range_ms.end.min(2 << exponent);
        Duration::from_millis(self.draw_number(range_ms))
    }

    pub fn choose_item<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        items.into_iter().choose(&mut *self.0.lock())
    }

    pub fn choose_value<T: Copy>(&self, values: &[T]) -> T {
        values[self.draw_number(0..values.len())]
    }

    pub fn fill_bytes(&self, bytes: &mut [u8]) {
        self.0.lock().fill_bytes(bytes);
    }
}
