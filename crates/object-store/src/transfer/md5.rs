//! Computes the MD5 of many bodies at once, in the lanes of SIMD registers.
//!
//! A body is submitted before its append, and its digest is needed only afterwards, so a batch
//! fills during the disk sync. It runs when it is full or when one of its digests is needed.
//! Invariant: every job in an open batch has a live [`PendingDigest`], so no batch is left behind.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use groupstore_runtime::Environment;
use groupstore_runtime::metrics::{Histogram, get_batch_histogram};
use md5::{Digest, Md5};
use md5_many::{Md5Many, Md5State};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

pub type Md5Digest = [u8; 16];
type Job = (Bytes, oneshot::Sender<Md5Digest>);

/// Two interleaved AVX-512 registers.
const MAX_BATCH_SIZE: usize = 32;
/// With fewer concurrent bodies than this, SIMD gains nothing, and each is hashed at once.
const MIN_CONCURRENT_BODY_COUNT: usize = 3;
/// A batch of bodies below this length takes less time than waking another thread.
const MIN_OFFLOADED_LENGTH: usize = 16 << 10;
/// A batch takes as long as its longest body, so each power of two has its own.
const SIZE_CLASS_COUNT: usize = 10;

#[derive(Default)]
struct SizeClass {
    batch_number: u64,
    jobs: Vec<Job>,
    pending_digest_count: usize,
}

pub struct Md5Batcher {
    environment: Environment,
    size_classes: [Mutex<SizeClass>; SIZE_CLASS_COUNT],
    batch_sizes: Histogram,
}

impl Md5Batcher {
    /// Panics if this CPU's MD5 kernels are wrong.
    pub fn new(environment: Environment) -> Self {
        check_kernels(hash_bodies);
        Self {
            environment,
            size_classes: Default::default(),
            batch_sizes: get_batch_histogram("md5"),
        }
    }

    pub fn submit_body(&self, body: Bytes) -> PendingDigest<'_> {
        let class_index = usize::BITS - (body.len() / MIN_OFFLOADED_LENGTH).leading_zeros();
        let size_class = &self.size_classes[(class_index as usize).min(SIZE_CLASS_COUNT - 1)];
        let (sender, receiver) = oneshot::channel();
        let mut class = size_class.lock();
        let batch_number = class.batch_number;
        class.jobs.push((body, sender));
        class.pending_digest_count += 1;
        if class.jobs.len() == MAX_BATCH_SIZE
            || class.pending_digest_count < MIN_CONCURRENT_BODY_COUNT
        {
            self.start_batch(class);
        }
        PendingDigest {
            membership: BatchMembership { batcher: self, size_class, batch_number },
            receiver,
        }
    }

    fn start_batch(&self, mut class: MutexGuard<SizeClass>) {
        class.batch_number += 1;
        let jobs: Vec<_> = class.jobs.drain(..).collect();
        drop(class);
        self.batch_sizes.observe(jobs.len() as f64);
        let is_offloaded = jobs[0].0.len() >= MIN_OFFLOADED_LENGTH;
        let hash_batch = move || {
            let bodies: Vec<_> = jobs.iter().map(|(body, _)| &body[..]).collect();
            let mut digests = [Md5Digest::default(); MAX_BATCH_SIZE];
            hash_bodies(&bodies, &mut digests);
            for ((_, sender), digest) in jobs.into_iter().zip(digests) {
                let _ = sender.send(digest);
            }
        };
        if is_offloaded {
            self.environment.system.spawn_blocking(Box::new(hash_batch));
        } else {
            hash_batch();
        }
    }
}

fn hash_bodies(bodies: &[&[u8]], digests: &mut [Md5Digest]) {
    Md5Many::new().hash_many(bodies, digests);
}

/// Compares every lane and the streaming hasher with an independent implementation.
fn check_kernels(hash_bodies: impl Fn(&[&[u8]], &mut [Md5Digest])) {
    let bytes: Vec<u8> = (0..2000_u32).map(|index| (index * index / 7) as u8).collect();
    for body_count in [1, 3, 8, 16, MAX_BATCH_SIZE] {
        let bodies: Vec<_> = (0..body_count).map(|index| &bytes[index..500 + 37 * index]).collect();
        let mut digests = [Md5Digest::default(); MAX_BATCH_SIZE];
        hash_bodies(&bodies, &mut digests);
        for (body, digest) in bodies.into_iter().zip(digests) {
            let mut state = Md5State::new();
            state.update(body);
            assert!(
                [digest, state.finalize()] == [Md5::digest(body).0; 2],
                "the MD5 self-test failed for body_count={body_count}; the CPU or the build is faulty"
            );
        }
    }
}

pub struct PendingDigest<'a> {
    membership: BatchMembership<'a>,
    receiver: oneshot::Receiver<Md5Digest>,
}

impl PendingDigest<'_> {
    pub async fn wait_for_digest(self) -> Md5Digest {
        drop(self.membership);
        receive_result(self.receiver).await
    }
}

/// Dropping it starts its batch, if that is still open.
struct BatchMembership<'a> {
    batcher: &'a Md5Batcher,
    size_class: &'a Mutex<SizeClass>,
    batch_number: u64,
}

impl Drop for BatchMembership<'_> {
    fn drop(&mut self) {
        let mut class = self.size_class.lock();
        class.pending_digest_count -= 1;
        if class.batch_number == self.batch_number {
            self.batcher.start_batch(class);
        }
    }
}

/// Hashes the chunks of one long body in order, concurrently with their reception.
///
/// MD5 is serial and bounds the upload's speed, so one thread takes chunk after chunk without
/// waiting for the request's task.
#[derive(Clone)]
pub struct Md5Stream(Arc<Mutex<StreamQueue>>);

struct StreamQueue {
    /// `None` while a thread is hashing.
    idle_state: Option<Md5State>,
    jobs: VecDeque<Job>,
}

impl Md5Stream {
    pub fn new() -> Self {
        let queue = StreamQueue { idle_state: Some(Md5State::new()), jobs: VecDeque::new() };
        Self(Arc::new(queue.into()))
    }

    /// The result is the digest of the body up to the end of `chunk`.
    pub fn submit_chunk(
        &self,
        chunk: Bytes,
        environment: &Environment,
    ) -> impl Future<Output = Md5Digest> + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut queue = self.0.lock();
        queue.jobs.push_back((chunk, sender));
        if let Some(state) = queue.idle_state.take() {
            drop(queue);
            let stream = self.clone();
            environment.system.spawn_blocking(Box::new(move || stream.hash_queued_chunks(state)));
        }
        receive_result(receiver)
    }

    fn hash_queued_chunks(&self, mut state: Md5State) {
        let mut queue = self.0.lock();
        while let Some((chunk, sender)) = queue.jobs.pop_front() {
            MutexGuard::unlocked(&mut queue, || {
                state.update(&chunk);
                drop(chunk);
                let _ = sender.send(state.finalize());
            });
        }
        queue.idle_state = Some(state);
    }
}

/// The executor drops queued work only at shutdown, which also drops the waiting task.
async fn receive_result<T>(receiver: oneshot::Receiver<T>) -> T {
    match receiver.await {
        Ok(result) => result,
        Err(_) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The body starts at a random alignment.
    fn generate_body(length: usize, random: &mut StdRng) -> Bytes {
        let offset = random.random_range(0..64);
        let mut bytes = vec![0; offset + length];
        random.fill(&mut bytes[..]);
        Bytes::from(bytes).slice(offset..)
    }

    async fn check_digests(lengths: impl IntoIterator<Item = usize>, random: &mut StdRng) {
        let batcher = Md5Batcher::new(Environment::new_production());
        let bodies = lengths.into_iter().map(|length| generate_body(length, random));
        let jobs: Vec<_> = bodies.map(|body| (batcher.submit_body(body.clone()), body)).collect();
        for (digest, body) in jobs {
            assert_eq!(
                digest.wait_for_digest().await,
                Md5::digest(&body).0,
                "length={}",
                body.len()
            );
        }
    }

    #[tokio::test]
    async fn equal_lengths_match_the_reference_in_every_batch_size() {
        let random = &mut StdRng::seed_from_u64(0);
        for body_count in 1..MAX_BATCH_SIZE + MIN_CONCURRENT_BODY_COUNT {
            for length in (0..=130).chain([4096, 16_383, 16_384, 20_023]) {
                check_digests(vec![length; body_count], random).await;
            }
        }
    }

    #[tokio::test]
    async fn mixed_lengths_match_the_reference_in_every_size_class() {
        let random = &mut StdRng::seed_from_u64(1);
        let many_small_batches = (6..14).cycle().take(1000).zip((1..70).cycle());
        for (bit_count, body_count) in
            many_small_batches.chain((14..=23).zip((4..=40).rev().step_by(4)))
        {
            let lengths: Vec<_> =
                (0..body_count).map(|_| random.random_range(0..1 << bit_count)).collect();
            check_digests(lengths, random).await;
        }
    }

    #[test]
    #[should_panic = "the MD5 self-test failed for body_count=32"]
    fn self_test_finds_a_wrong_bit_in_the_last_lane() {
        check_kernels(|bodies, digests| {
            hash_bodies(bodies, digests);
            digests[MAX_BATCH_SIZE - 1][0] ^= 1;
        });
    }

    #[tokio::test]
    async fn cancelled_requests_release_their_bodies() {
        let batcher = Md5Batcher::new(Environment::new_production());
        let body = Bytes::from(vec![1; 100]);
        drop([(); 10].map(|()| batcher.submit_body(body.clone())));
        assert!(body.is_unique());
    }

    #[tokio::test]
    async fn stream_matches_the_reference() {
        let random = &mut StdRng::seed_from_u64(2);
        let stream = Md5Stream::new();
        let mut reference = Md5::new();
        for length in [1 << 20, 1, 63, 64, 100_001].repeat(2) {
            let chunk = generate_body(length, random);
            reference.update(&chunk);
            let digest = stream.submit_chunk(chunk, &Environment::new_production());
            if length == 100_001 {
                assert_eq!(digest.await, reference.clone().finalize().0);
            }
        }
    }
}
