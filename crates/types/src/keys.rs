//! The secrets from which the key of each sealed chunk derives. `Debug` shows none of them.

use std::fmt;

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::object::Checksum;

/// A sealed checksum starts with a tag of this length, which is also its synthetic IV.
const CHECKSUM_TAG_LENGTH: usize = 16;

/// Random, so that a recovered controller does not issue an ID again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DataKeyId(pub [u8; 4]);

impl fmt::Display for DataKeyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", u32::from_be_bytes(self.0))
    }
}

/// One of the cluster's keys for encryption at rest.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataKey {
    pub id: DataKeyId,
    pub secret: [u8; 32],
}

impl fmt::Debug for DataKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "DataKey({})", self.id)
    }
}

/// The key that an SSE-C client sends with each request. It is never stored.
#[derive(Clone, PartialEq, Eq)]
pub struct CustomerKey(pub [u8; 32]);

impl fmt::Debug for CustomerKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CustomerKey")
    }
}

impl CustomerKey {
    /// Returns a value that identifies this key without revealing it. `salt` must be random, so
    /// that two objects do not show that they have the same key.
    pub fn compute_verifier(&self, salt: &[u8; 16]) -> [u8; 16] {
        let digest = self.start_verifier(salt).finalize().into_bytes();
        *digest.first_chunk().expect("SHA-256 yields 32 bytes")
    }

    /// Compares in constant time.
    pub fn matches_verifier(&self, salt: &[u8; 16], verifier: &[u8; 16]) -> bool {
        self.start_verifier(salt).verify_truncated_left(verifier).is_ok()
    }

    /// Returns an ETag that reveals nothing about the body with `body_md5`, not even that an object
    /// with another `object_key` has the same one. It is equal in every attempt of an upload.
    pub fn compute_etag(&self, object_key: &str, body_md5: &[u8; 16]) -> [u8; 16] {
        let hmac = self.start_hmac(b"groupstore etag").chain_update(body_md5);
        let digest = hmac.chain_update(object_key).finalize().into_bytes();
        *digest.first_chunk().expect("SHA-256 yields 32 bytes")
    }

    /// Encrypts and authenticates the value of `checksum`. Like the ETag, the result is equal in every
    /// attempt of an upload, and unrelated for another `object_key`.
    pub fn seal_checksum(&self, object_key: &str, checksum: &mut Checksum) {
        let digest = self.start_checksum_tag(object_key, &checksum.value).finalize().into_bytes();
        let tag = &digest[..CHECKSUM_TAG_LENGTH];
        checksum.value = [tag, &self.apply_checksum_keystream(tag, &checksum.value)].concat();
    }

    /// Returns `None` if another key has sealed `checksum`. One that format 3 stored has no tag, and
    /// is returned as it is.
    pub fn unseal_checksum(&self, object_key: &str, checksum: Checksum) -> Option<Checksum> {
        if !checksum.is_sealed() {
            return Some(checksum);
        }
        let (tag, ciphertext) = checksum.value.split_at_checked(CHECKSUM_TAG_LENGTH)?;
        let value = self.apply_checksum_keystream(tag, ciphertext);
        self.start_checksum_tag(object_key, &value).verify_truncated_left(tag).ok()?;
        Some(Checksum { value, ..checksum })
    }

    fn start_checksum_tag(&self, object_key: &str, value: &[u8]) -> Hmac<Sha256> {
        let hmac = self.start_hmac(b"groupstore checksum tag").chain_update([value.len() as u8]);
        hmac.chain_update(value).chain_update(object_key)
    }

    /// No checksum is longer than the keystream's 32 bytes.
    fn apply_checksum_keystream(&self, tag: &[u8], value: &[u8]) -> Vec<u8> {
        let hmac = self.start_hmac(b"groupstore checksum keystream").chain_update(tag);
        value.iter().zip(hmac.finalize().into_bytes()).map(|(byte, mask)| byte ^ mask).collect()
    }

    fn start_verifier(&self, salt: &[u8; 16]) -> Hmac<Sha256> {
        self.start_hmac(b"groupstore customer key verifier").chain_update(salt)
    }

    fn start_hmac(&self, label: &[u8]) -> Hmac<Sha256> {
        let hmac = Hmac::<Sha256>::new_from_slice(&self.0).expect("HMAC accepts any key length");
        hmac.chain_update(label)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::object::ChecksumAlgorithm::{Crc32, Crc32c, Crc64Nvme, Sha1, Sha256};
    use crate::object::ChecksumScheme;

    #[test]
    fn sealed_checksum_needs_its_key_and_an_unsealed_one_is_unchanged() {
        let key = CustomerKey([1; 32]);
        for algorithm in [Crc32, Crc32c, Crc64Nvme, Sha1, Sha256] {
            let scheme = ChecksumScheme { algorithm, is_composite: false };
            let plaintext = Checksum { scheme, value: vec![7; algorithm.get_length()] };
            let mut sealed = plaintext.clone();
            key.seal_checksum("a", &mut sealed);
            assert!(!sealed.value.windows(4).any(|window| window == [7; 4]));
            assert_eq!(key.unseal_checksum("b", sealed.clone()), None);
            assert_eq!(CustomerKey([2; 32]).unseal_checksum("a", sealed.clone()), None);
            assert_eq!(key.unseal_checksum("a", sealed), Some(plaintext.clone()));
            assert_eq!(key.unseal_checksum("a", plaintext.clone()), Some(plaintext));
        }
    }

    #[test]
    fn verifier_matches_only_its_own_key_and_salt() {
        let (key, salt) = (CustomerKey([1; 32]), [2; 16]);
        let verifier = key.compute_verifier(&salt);
        assert!(key.matches_verifier(&salt, &verifier));
        assert!(!key.matches_verifier(&[3; 16], &verifier));
        assert!(!CustomerKey([4; 32]).matches_verifier(&salt, &verifier));
    }
}
