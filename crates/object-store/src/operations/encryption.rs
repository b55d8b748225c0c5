//! Which key encrypts an object, and whether a request has it.

use groupstore_index::rows::{BodyDigest, Checksum, Content, CustomerKeyCheck, ObjectValue};
use groupstore_types::{CustomerKey, ObjectKey};

use super::WriteRequest;
use crate::{CustomerKeyError, GatewayError, ObjectStore, RequestContext};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Encryption {
    /// The object was written in format 1 or 2.
    None,
    ClusterKey,
    CustomerKey,
}

/// `expected` is from the row of an object or an upload.
pub fn check_customer_key(
    expected: Option<&CustomerKeyCheck>,
    key: Option<&CustomerKey>,
) -> Result<(), CustomerKeyError> {
    match (expected, key) {
        (None, None) => Ok(()),
        (Some(check), Some(key)) if key.matches_verifier(&check.salt, &check.verifier) => Ok(()),
        (Some(_), Some(_)) => Err(CustomerKeyError::Wrong),
        (Some(_), None) => Err(CustomerKeyError::Missing),
        (None, Some(_)) => Err(CustomerKeyError::Unexpected),
    }
}

/// Converts the checksums of one object between the index's form and the client's. Without a customer
/// key they are the same.
#[derive(Clone)]
pub struct ChecksumCipher {
    customer_key: Option<CustomerKey>,
    /// Empty without a customer key.
    object_key: String,
}

impl ChecksumCipher {
    pub fn new(customer_key: Option<&CustomerKey>, object_key: &str) -> Self {
        let object_key = customer_key.map_or("", |_| object_key).into();
        Self { customer_key: customer_key.cloned(), object_key }
    }

    pub(super) fn seal_object(&self, value: &mut ObjectValue) {
        let Some(key) = &self.customer_key else { return };
        let parts = value.multipart.iter_mut().flat_map(|origin| &mut origin.part_checksums);
        for checksum in parts.chain(&mut value.digest.checksum) {
            key.seal_checksum(&self.object_key, checksum);
        }
    }

    /// Returns `None` if the key that sealed `checksum` is missing.
    fn unseal_checksum(&self, checksum: Checksum) -> Option<Checksum> {
        match &self.customer_key {
            Some(key) => key.unseal_checksum(&self.object_key, checksum),
            None => (!checksum.is_sealed()).then_some(checksum),
        }
    }

    pub fn unseal_digest(&self, digest: &mut BodyDigest) {
        digest.checksum =
            digest.checksum.take().and_then(|checksum| self.unseal_checksum(checksum));
    }

    pub fn unseal_object(&self, value: &mut ObjectValue) {
        self.unseal_digest(&mut value.digest);
        if let Some(origin) = &mut value.multipart {
            let checksums = std::mem::take(&mut origin.part_checksums).into_iter();
            origin.part_checksums =
                checksums.map_while(|checksum| self.unseal_checksum(checksum)).collect();
        }
    }
}

impl WriteRequest {
    pub(super) fn create_checksum_cipher(&self) -> ChecksumCipher {
        ChecksumCipher::new(self.customer_key.as_ref(), &self.object.key)
    }

    /// Returns the digest to store for a body whose ETag in `digest` is its MD5. With a customer key
    /// the ETag is keyed, because listings and events show it to callers who lack that key, and the
    /// checksum is sealed.
    pub(super) fn conceal_digest(&self, mut digest: BodyDigest) -> BodyDigest {
        if let Some(key) = &self.customer_key {
            digest.etag.md5 = key.compute_etag(&self.object.key, &digest.etag.md5);
            digest
                .checksum
                .iter_mut()
                .for_each(|checksum| key.seal_checksum(&self.object.key, checksum));
        }
        digest
    }
}

impl ObjectStore {
    pub(super) fn create_key_check(&self, key: Option<&CustomerKey>) -> Option<CustomerKeyCheck> {
        key.map(|key| {
            let salt = self.environment().generate_bytes();
            CustomerKeyCheck { salt, verifier: key.compute_verifier(&salt) }
        })
    }

    /// Looks up the first chunk if that has a row of its own.
    pub async fn find_encryption(
        &self,
        context: &RequestContext,
        object: &ObjectKey,
        value: &ObjectValue,
    ) -> Result<Encryption, GatewayError> {
        let is_sealed = match &value.content {
            _ if value.customer_key_check.is_some() => return Ok(Encryption::CustomerKey),
            Content::Empty => true,
            Content::Inline { chunk, .. } => chunk.seal.is_some(),
            Content::Blobs(extents) => match extents.iter().find(|extent| extent.size > 0) {
                Some(extent) => {
                    let lookup =
                        self.find_chunks(object, extent.blob_id, 0, 1, context.get_deadline());
                    let Some(first) = Box::pin(lookup).await?.pop() else {
                        let error = self.explain_absent_chunk(
                            object,
                            extent.blob_id,
                            context.get_deadline(),
                        );
                        return Err(Box::pin(error).await);
                    };
                    first.chunk.seal.is_some()
                }
                None => true,
            },
        };
        Ok(if is_sealed { Encryption::ClusterKey } else { Encryption::None })
    }
}
