//! The secrets from which the key of each sealed chunk derives. `Debug` shows none of them.

use std::fmt;

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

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

    #[test]
    fn verifier_matches_only_its_own_key_and_salt() {
        let (key, salt) = (CustomerKey([1; 32]), [2; 16]);
        let verifier = key.compute_verifier(&salt);
        assert!(key.matches_verifier(&salt, &verifier));
        assert!(!key.matches_verifier(&[3; 16], &verifier));
        assert!(!CustomerKey([4; 32]).matches_verifier(&salt, &verifier));
    }
}
