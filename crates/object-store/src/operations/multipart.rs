//! Multipart uploads.

use groupstore_index::protocol::{
    Completion, Mutation, NewPart, Receipt, Rejection, UploadParts, create_object_receipt,
};
use groupstore_index::queries::{GetUpload, GetVersion};
use groupstore_index::rows::{
    Attempt, Attributes, BodyDigest, Checksum, ChecksumAlgorithm, ChecksumScheme, Content, ETag,
    MultipartOrigin, ObjectRow, ObjectSummary, ObjectValue, PartRow, RequestIdentity, UploadId,
    VersionRow,
};
use groupstore_types::{CustomerKey, ObjectKey, ReadBody};
use md5::{Digest, Md5};
use serde::Serialize;

use super::{
    BodySource, ChecksumCipher, RequestScope, WriteRequest, Written, check_customer_key,
    extract_summary,
};
use crate::transfer::checksum::combine_checksums;
use crate::{GatewayError, ObjectStore, RequestContext};

pub const MAX_PART_NUMBER: u16 = 10_000;

#[derive(Clone, Copy, PartialEq, Serialize)]
pub struct PartTarget {
    pub upload_id: UploadId,
    /// In `1..=MAX_PART_NUMBER`.
    pub part_number: u16,
}

impl PartTarget {
    pub(super) fn create_mutation(self, digest: BodyDigest, content: Content) -> Mutation {
        let Self { upload_id, part_number } = self;
        Mutation::PutPart(Box::new(NewPart { upload_id, part_number, digest, content }))
    }
}

#[derive(Clone, Serialize)]
pub struct CompletedPart {
    pub part_number: u16,
    pub md5: [u8; 16],
    pub checksum: Option<Vec<u8>>,
    #[serde(skip)]
    pub checksum_algorithm: Option<ChecksumAlgorithm>,
}

#[derive(Clone, Serialize)]
pub struct CompletionRequest {
    pub upload_id: UploadId,
    /// Nonempty, with strictly ascending part numbers.
    pub parts: Vec<CompletedPart>,
    /// Applies to every part but the last.
    pub min_part_size: u64,
    pub expected_size: Option<u64>,
    pub expected_checksum: Option<Vec<u8>>,
    #[serde(skip)]
    pub checksum_algorithm: Option<ChecksumAlgorithm>,
}

impl ObjectStore {
    pub async fn create_upload(
        &self,
        context: &RequestContext,
        request: WriteRequest,
        attributes: Attributes,
        checksum_scheme: Option<ChecksumScheme>,
    ) -> Result<UploadId, GatewayError> {
        let mut mutation =
            Mutation::CreateUpload { attributes: attributes.clone(), checksum_scheme };
        // The key's check has a random salt, so the fingerprint covers the key itself.
        let identity = request.create_identity(RequestScope::CreateUpload, ("bodiless", &mutation));
        if let Some(customer_key_check) = self.create_key_check(request.customer_key.as_ref()) {
            mutation =
                Mutation::CreateEncryptedUpload { attributes, checksum_scheme, customer_key_check };
        }
        match self.commit_mutation(context, request, identity, mutation).await? {
            Receipt::UploadCreated(upload_id) => Ok(upload_id),
            _ => Err(Rejection::RequestIdReused.into()),
        }
    }

    pub async fn abort_upload(
        &self,
        context: &RequestContext,
        request: WriteRequest,
        upload_id: UploadId,
    ) -> Result<(), GatewayError> {
        self.commit_bodiless(
            context,
            request,
            RequestScope::AbortUpload(upload_id),
            Mutation::AbortUpload(upload_id),
        )
        .await
        .map(drop)
    }

    pub async fn list_parts(
        &self,
        context: &RequestContext,
        object: &ObjectKey,
        upload_id: UploadId,
        first_part_number: u16,
        max_parts: usize,
    ) -> Result<UploadParts, GatewayError> {
        let query = GetUpload { object: object.clone(), upload_id, first_part_number, max_parts };
        Ok(self.query_shard(context, object, query).await??)
    }

    /// Checks that `request` may add a part to the upload, and returns the upload's checksum scheme.
    pub(super) async fn check_upload(
        &self,
        context: &RequestContext,
        request: &WriteRequest,
        upload_id: UploadId,
    ) -> Result<Option<ChecksumScheme>, GatewayError> {
        let summary =
            self.list_parts(context, &request.object, upload_id, 0, 0).await?.upload.summary;
        check_customer_key(summary.customer_key_check.as_ref(), request.customer_key.as_ref())?;
        Ok(summary.checksum_scheme)
    }

    /// `verify_body` can reject the body before it becomes a part.
    pub async fn upload_part<E: From<GatewayError>, F: Future<Output = Result<(), E>>>(
        &self,
        context: &RequestContext,
        mut request: WriteRequest,
        part: PartTarget,
        mut source: BodySource<impl ReadBody<Error = E>>,
        verify_body: impl FnOnce(&BodyDigest) -> F,
    ) -> Result<ObjectSummary, E> {
        // The upload's own algorithm is unknown to a duplicate that outlives the upload.
        request.checksum_algorithm = source.checksum_algorithm;
        let object = &request.object;
        let identity = request.create_identity(RequestScope::UploadPart(part), ());
        let any_attempt = RequestIdentity { attempt: Attempt::Unmarked, ..identity };
        match self.check_upload(context, &request, part.upload_id).await {
            Ok(Some(ChecksumScheme { algorithm, .. })) => {
                if *source.checksum_algorithm.get_or_insert(algorithm) != algorithm {
                    let rejection = Rejection::WrongChecksumAlgorithm { expected: algorithm };
                    return Err(GatewayError::from(rejection).into());
                }
            }
            Ok(None) => {}
            // A duplicate outlives its upload, and only its body shows whether it is one.
            Err(GatewayError::Rejected(Rejection::NoSuchUpload))
                if self.find_outcome(context, object, any_attempt).await?.is_some() => {}
            Err(error) => return Err(error.into()),
        }
        let (body, digest) = self.store_source(context, &request, source).await?;
        verify_body(&digest).await?;
        let identity = request.create_summary_identity(
            RequestScope::UploadPart(part),
            ("part", part, digest.size, digest.etag),
        );
        let mutation = part.create_mutation(request.conceal_digest(digest), body.content);
        let cipher = request.create_checksum_cipher();
        let receipt = self.commit_mutation(context, request, identity, mutation).await?;
        Ok(extract_summary(receipt, &cipher)?.value)
    }

    /// Also returns whether the upload had a customer key. A record of formats 1 to 4 says no.
    pub async fn complete_upload(
        &self,
        context: &RequestContext,
        mut request: WriteRequest,
        completion: CompletionRequest,
    ) -> Result<(Written<ObjectSummary>, bool), GatewayError> {
        let cipher = request.create_checksum_cipher();
        // A completion may repeat the key of its upload, but stores no bytes.
        let customer_key = request.customer_key.take();
        let scope = RequestScope::CompleteUpload(completion.upload_id);
        let full_identity = request.create_summary_identity(scope, ("complete", &completion));
        // A hash of the checksums of SSE-C content would let its reader test guesses of that content.
        let key_bytes = customer_key.as_ref().map(|key| key.0);
        let parameters = ("complete with SSE-C", completion.omit_checksums(), key_bytes);
        let customer_identity = request.create_summary_identity(scope, parameters);
        let mut identity = customer_identity;
        let object = &request.object;
        let parts =
            self.list_parts(context, object, completion.upload_id, 1, MAX_PART_NUMBER.into());
        let mutation = match parts.await {
            // Combining the CRCs of thousands of parts would stall the other requests of a thread.
            Ok(parts) => {
                let upload = &parts.upload.summary;
                if upload.checksum_scheme.is_some() {
                    check_customer_key(upload.customer_key_check.as_ref(), customer_key.as_ref())?;
                }
                if upload.customer_key_check.is_none() {
                    identity = full_identity;
                }
                let cipher = cipher.clone();
                let assemble = move || completion.assemble_object(parts, &cipher);
                let result = self.environment().run_blocking(assemble).await;
                result.map_or_else(Mutation::Reject, |value| Mutation::CompleteUpload(value.into()))
            }
            Err(GatewayError::Rejected(Rejection::NoSuchUpload)) => {
                if let Some(outcome) =
                    self.find_original_outcome(context, object, full_identity).await?
                {
                    let receipt = outcome?;
                    request.check_single_winner()?;
                    // Forked processes share an upload too, and this may be the second one's completion.
                    let find =
                        self.find_completed(context, object, &completion, customer_key.as_ref());
                    if request.token.may_share_id() && find.await?.is_none() {
                        return Err(Rejection::AmbiguousDuplicate.into());
                    }
                    return Ok((extract_summary(receipt, &cipher)?, false));
                }
                match self
                    .find_completed(context, object, &completion, customer_key.as_ref())
                    .await?
                {
                    Some(row) => {
                        request.check_single_winner()?;
                        if row.value.customer_key_check.is_none() {
                            identity = full_identity;
                        }
                        // The conditions concerned the object that this very upload replaced.
                        request.conditions.clear();
                        completion.confirm_object(ObjectRow { request: identity, ..row }, &cipher)
                    }
                    None => Mutation::Reject(Rejection::NoSuchUpload),
                }
            }
            Err(error) => return Err(error),
        };
        let is_object_gone = matches!(mutation, Mutation::Reject(Rejection::NoSuchUpload));
        let may_share_id = request.token.may_share_id();
        let receipt = self.commit_mutation(context, request, identity, mutation).await?;
        if is_object_gone && may_share_id {
            return Err(Rejection::AmbiguousDuplicate.into());
        }
        Ok((extract_summary(receipt, &cipher)?, identity == customer_identity))
    }

    /// Recognizes the retry of a client that sends no request ID.
    async fn find_completed(
        &self,
        context: &RequestContext,
        object: &ObjectKey,
        completion: &CompletionRequest,
        customer_key: Option<&CustomerKey>,
    ) -> Result<Option<ObjectRow>, GatewayError> {
        let query = GetVersion { object: object.clone(), version_id: None };
        let row = self.query_shard(context, object, query).await?;
        let row = (row.ok().and_then(VersionRow::into_object))
            .filter(|row| row.is_completion_of(completion.upload_id, completion.compute_etag()));
        // As in the first attempt, a checksum is shown only to the holder of the customer key.
        if let Some(row) = row.as_ref().filter(|row| row.value.digest.checksum.is_some()) {
            check_customer_key(row.value.customer_key_check.as_ref(), customer_key)?;
        }
        Ok(row)
    }
}

impl WriteRequest {
    /// Refuses to confirm an earlier conditional completion, if that may be another process's.
    fn check_single_winner(&self) -> Result<(), Rejection> {
        let is_ambiguous = self.token.may_share_id() && !self.conditions.is_empty();
        (!is_ambiguous).then_some(()).ok_or(Rejection::AmbiguousDuplicate)
    }
}

fn is_expected_checksum(
    expected: &Option<Vec<u8>>,
    algorithm: Option<ChecksumAlgorithm>,
    actual: Option<&Checksum>,
) -> bool {
    expected.as_ref().is_none_or(|expected| {
        actual.is_some_and(|actual| {
            actual.value == *expected && Some(actual.scheme.algorithm) == algorithm
        })
    })
}

impl CompletionRequest {
    fn omit_checksums(&self) -> Self {
        let omit_checksum = |part: &CompletedPart| CompletedPart { checksum: None, ..*part };
        Self {
            parts: self.parts.iter().map(omit_checksum).collect(),
            expected_checksum: None,
            ..*self
        }
    }

    fn check_digest(&self, size: u64, checksum: Option<&Checksum>) -> Result<(), Rejection> {
        let is_expected = self.expected_size.is_none_or(|expected| expected == size)
            && (checksum.is_none()
                || is_expected_checksum(
                    &self.expected_checksum,
                    self.checksum_algorithm,
                    checksum,
                ));
        is_expected.then_some(()).ok_or(Rejection::DigestMismatch)
    }

    /// The mutation that answers a repetition of the completion that wrote `row`.
    fn confirm_object(&self, row: ObjectRow, cipher: &ChecksumCipher) -> Mutation {
        let mut digest = row.value.digest.clone();
        cipher.unseal_digest(&mut digest);
        match self.check_digest(digest.size, digest.checksum.as_ref()) {
            Ok(()) => Mutation::Confirm(create_object_receipt(&row)),
            Err(rejection) => Mutation::Reject(rejection),
        }
    }

    /// Computes the full-object CRC that the request expects of an upload without an algorithm.
    fn combine_part_crcs(&self, parts: &[PartRow]) -> Result<Checksum, Rejection> {
        use ChecksumAlgorithm::{Sha1, Sha256};
        let algorithm = self.checksum_algorithm.filter(|name| !matches!(name, Sha1 | Sha256));
        let algorithm = algorithm.ok_or(Rejection::UnverifiableChecksum)?;
        let checksums = parts.iter().map(|part| {
            let checksum = part.summary.digest.checksum.as_ref()?;
            (checksum.scheme.algorithm == algorithm).then_some((checksum, part.extent.size))
        });
        let checksums: Vec<_> =
            checksums.collect::<Option<_>>().ok_or(Rejection::UnverifiableChecksum)?;
        Ok(combine_checksums(
            ChecksumScheme { algorithm, is_composite: false },
            checksums.into_iter(),
        ))
    }

    fn compute_etag(&self) -> ETag {
        let md5 = self.parts.iter().fold(Md5::new(), |md5, part| md5.chain_update(part.md5));
        ETag { md5: md5.finalize().into(), part_count: self.parts.len() as u16 }
    }

    fn select_parts(
        &self,
        stored: Vec<PartRow>,
        cipher: &ChecksumCipher,
    ) -> Result<Vec<PartRow>, Rejection> {
        let mut stored = stored.into_iter();
        let select_part = |expected: &CompletedPart| {
            let part_number = expected.part_number;
            let part = stored.find(|part| part.part_number == part_number).and_then(|mut part| {
                let digest = &mut part.summary.digest;
                let has_checksum = digest.checksum.is_some();
                cipher.unseal_digest(digest);
                // An upload without a checksum algorithm may be completed without its key. The ETag
                // alone then identifies the part's content.
                let is_key_missing = has_checksum && digest.checksum.is_none();
                let is_expected = digest.etag.md5 == expected.md5
                    && (is_key_missing
                        || is_expected_checksum(
                            &expected.checksum,
                            expected.checksum_algorithm,
                            digest.checksum.as_ref(),
                        ));
                is_expected.then_some(part)
            });
            part.ok_or(Rejection::InvalidPart { part_number })
        };
        let parts: Vec<_> = self.parts.iter().map(select_part).collect::<Result<_, _>>()?;
        match parts.iter().rev().skip(1).find(|part| part.extent.size < self.min_part_size) {
            Some(&PartRow { part_number, .. }) => {
                Err(Rejection::PartTooSmall { part_number, min_size: self.min_part_size })
            }
            None => Ok(parts),
        }
    }

    fn assemble_object(
        self,
        stored: UploadParts,
        cipher: &ChecksumCipher,
    ) -> Result<Completion, Rejection> {
        let upload = stored.upload;
        let upload_id = self.upload_id;
        let parts = self.select_parts(stored.parts, cipher)?;
        let sizes = parts.iter().map(|part| part.extent.size);
        let scheme = upload.summary.checksum_scheme;
        let part_checksums: Vec<_> = parts
            .iter()
            .filter_map(|part| scheme.and(part.summary.digest.checksum.clone()))
            .collect();
        let digest = BodyDigest {
            size: sizes.clone().sum(),
            etag: self.compute_etag(),
            checksum: scheme
                .map(|scheme| combine_checksums(scheme, part_checksums.iter().zip(sizes))),
        };
        let checksum = match (&digest.checksum, &self.expected_checksum) {
            (None, Some(_)) => Some(self.combine_part_crcs(&parts)?),
            (checksum, _) => checksum.clone(),
        };
        self.check_digest(digest.size, checksum.as_ref())?;
        let mut value = ObjectValue {
            digest,
            attributes: upload.attributes,
            customer_key_check: upload.summary.customer_key_check,
            multipart: Some(Box::new(MultipartOrigin { upload_id, part_checksums })),
            content: Content::Blobs(parts.iter().map(|part| part.extent).collect()),
        };
        cipher.seal_object(&mut value);
        let part_numbers = parts.iter().map(|part| part.part_number).collect();
        Ok(Completion { upload_id, overwrite_count: upload.overwrite_count, part_numbers, value })
    }
}
