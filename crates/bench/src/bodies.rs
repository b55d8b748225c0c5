//! Distinct incompressible bodies that cost almost nothing to generate, hash and verify.
//!
//! A body is one of many slices of a random pool, followed by a unique trailer. The hash states of
//! each slice are computed once, so the digests of a new body need only its trailer.

use anyhow::ensure;
use bytes::{Buf, BufMut, Bytes};
use md5::{Digest, Md5};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt};
use rand_distr::LogNormal;
use sha2::Sha256;

/// The template index, the key's hash and a random version.
const TRAILER_LENGTH: usize = 24;
const MAX_TEMPLATE_COUNT: u64 = 2048;
const MAX_TEMPLATE_BYTES: u64 = 256 << 20;
const MIN_POOL_LENGTH: usize = 64 << 20;
const MAX_SIZE: u64 = 5 << 30;

struct Template {
    prefix: Bytes,
    md5: Md5,
    sha256: Sha256,
}

pub struct BodyGenerator(Vec<Template>);

pub struct Body<'a> {
    template: &'a Template,
    trailer: Bytes,
}

fn hash_key(key: &str) -> u64 {
    (&Sha256::digest(key)[..]).get_u64()
}

impl BodyGenerator {
    pub fn new(median_size: u64, sigma: f64) -> anyhow::Result<Self> {
        ensure!(
            (TRAILER_LENGTH as u64..=MAX_SIZE).contains(&median_size),
            "size={median_size} must be between {TRAILER_LENGTH} and {MAX_SIZE} bytes"
        );
        ensure!((0.0..=2.0).contains(&sigma), "size_sigma={sigma} must be between 0 and 2");
        let mut random: SmallRng = rand::make_rng();
        let distribution = LogNormal::new((median_size as f64).ln(), sigma)?;
        let prefix_lengths: Vec<_> = (0..(MAX_TEMPLATE_BYTES / median_size)
            .clamp(1, MAX_TEMPLATE_COUNT))
            .map(|_| {
                (random.sample(distribution).round() as usize)
                    .min(MAX_SIZE as usize)
                    .saturating_sub(TRAILER_LENGTH)
            })
            .collect();
        let mut pool = vec![0; prefix_lengths.iter().copied().fold(MIN_POOL_LENGTH, usize::max)];
        random.fill_bytes(&mut pool);
        let pool = Bytes::from(pool);
        let create_template = |length| {
            let offset = random.random_range(0..=pool.len() - length);
            let prefix = pool.slice(offset..offset + length);
            Template {
                md5: Md5::new_with_prefix(&prefix),
                sha256: Sha256::new_with_prefix(&prefix),
                prefix,
            }
        };
        Ok(Self(prefix_lengths.into_iter().map(create_template).collect()))
    }

    pub fn generate_body(&self, key: &str) -> Body<'_> {
        let template_index = rand::random_range(0..self.0.len());
        let mut trailer = Vec::with_capacity(TRAILER_LENGTH);
        trailer.put_u64(template_index as u64);
        trailer.put_u64(hash_key(key));
        trailer.put_u64(rand::random());
        Body { template: &self.0[template_index], trailer: trailer.into() }
    }

    /// Returns the body that `segments` hold, if it is a whole body generated for `key`.
    pub fn identify_body(&self, key: &str, segments: &[Bytes]) -> Option<Body<'_>> {
        let mut trailer: Vec<u8> = segments
            .iter()
            .flat_map(|segment| segment.iter())
            .rev()
            .take(TRAILER_LENGTH)
            .copied()
            .collect();
        trailer.reverse();
        let mut fields = &trailer[..];
        let template = self.0.get(fields.try_get_u64().ok()? as usize)?;
        let length: usize = segments.iter().map(Bytes::len).sum();
        let mut expected = &template.prefix[..];
        let is_whole = length == expected.len() + TRAILER_LENGTH
            && fields.get_u64() == hash_key(key)
            && segments.iter().all(|segment| {
                let compared;
                (compared, expected) = expected.split_at(segment.len().min(expected.len()));
                segment.starts_with(compared)
            });
        is_whole.then(|| Body { template, trailer: trailer.into() })
    }
}

impl Body<'_> {
    pub fn to_segments(&self) -> [Bytes; 2] {
        [self.template.prefix.clone(), self.trailer.clone()]
    }

    pub fn size(&self) -> usize {
        self.template.prefix.len() + TRAILER_LENGTH
    }

    pub fn version(&self) -> u64 {
        (&self.trailer[16..]).get_u64()
    }

    pub fn compute_md5(&self) -> String {
        hex::encode(self.template.md5.clone().chain_update(&self.trailer).finalize())
    }

    pub fn compute_sha256(&self) -> String {
        hex::encode(self.template.sha256.clone().chain_update(&self.trailer).finalize())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identify_body_accepts_only_an_intact_body_of_the_same_key() {
        let generator = BodyGenerator::new(300, 0.0).unwrap();
        let body = generator.generate_body("a");
        let bytes = Bytes::from(body.to_segments().concat());
        assert_eq!(body.compute_md5(), hex::encode(Md5::digest(&bytes)));
        let identified = generator.identify_body("a", &[bytes.slice(..290), bytes.slice(290..)]);
        assert_eq!(identified.unwrap().version(), body.version());

        let mut damaged = bytes.to_vec();
        damaged[100] ^= 1;
        assert!(generator.identify_body("a", &[damaged.into()]).is_none());
        assert!(generator.identify_body("a", &[bytes.slice(1..)]).is_none());
        assert!(generator.identify_body("b", &[bytes]).is_none());
    }
}
