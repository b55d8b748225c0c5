//! DeleteObject and DeleteObjects.

use std::collections::BTreeMap;
use std::task::Poll;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use groupstore_http1::Response;
use groupstore_index::protocol::Rejection;
use groupstore_object_store::{
    BatchEntry, GatewayError, RequestContext, Reservation, WriteRequest, Written,
};
use groupstore_s3_protocol::conditions::{
    create_delete_conditions, create_etag_condition, parse_delete_conditions,
};
use groupstore_s3_protocol::policy::RequestOption;
use groupstore_s3_protocol::versions::{insert_delete_marker, parse_version_id};
use groupstore_s3_protocol::xml::{Children, Element, XmlWriter};
use groupstore_s3_protocol::{ErrorCode, Operation, S3Result, check_key, s3_error};
use groupstore_types::VersionId;
use groupstore_types::object::Condition;
use http::StatusCode;

use super::{add_version_id, create_version_write};
use crate::pipeline::response::{create_empty_response, create_xml_response};
use crate::pipeline::{OptionTarget, Request, RequestResult, Service};
use crate::server::DocumentError;

const MAX_KEYS_PER_DELETE: usize = 1000;
/// A batch lets the worker's other tasks run after starting this many deletions.
const DELETIONS_PER_POLL: usize = 32;

/// Returns the most keys that a DeleteObjects document of `document_size` bytes can name.
pub fn estimate_key_count(document_size: usize) -> usize {
    MAX_KEYS_PER_DELETE.min(document_size / "<Object><Key>k</Key></Object>".len())
}

/// The version or delete marker that a deletion removed or created.
struct Deleted {
    version_id: Option<VersionId>,
    is_delete_marker: bool,
}

/// An absent object meets a condition on its size or its time, but not one on its ETag.
async fn commit_deletion(
    service: &Service,
    context: &RequestContext,
    write: WriteRequest,
) -> RequestResult<Deleted> {
    let needs_object = (write.conditions.iter())
        .any(|condition| matches!(condition, Condition::Exists | Condition::ETag(_)));
    let version_id = write.version_id;
    match service.objects.delete_object(context, write).await {
        Ok(Written { version_id, is_delete_marker, .. }) => {
            Ok(Deleted { version_id, is_delete_marker })
        }
        Err(GatewayError::Rejected(Rejection::NoSuchKey | Rejection::NoSuchVersion))
            if !needs_object =>
        {
            Ok(Deleted { version_id, is_delete_marker: false })
        }
        Err(error) => Err(error.into()),
    }
}

pub async fn delete_object(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let mut write = create_version_write(service, request)?;
    write.conditions = parse_delete_conditions(&request.head.headers)?;
    let deleted = commit_deletion(service, request.context, write).await?;
    let mut response = create_empty_response(StatusCode::NO_CONTENT);
    if deleted.is_delete_marker {
        insert_delete_marker(response.headers_mut());
    }
    Ok(add_version_id(response, deleted.version_id))
}

struct Target {
    key: String,
    version_id: Option<String>,
    conditions: Vec<Condition>,
}

struct Deletions {
    targets: Vec<Target>,
    is_quiet: bool,
}

fn parse_target(object: &mut Children) -> S3Result<Target> {
    let mut conditions =
        Vec::from_iter(object.take_text("ETag")?.as_deref().map(create_etag_condition));
    let modified_date = object.take_text("LastModifiedTime")?;
    let size = object.take_value("Size")?;
    conditions.extend(create_delete_conditions(modified_date.as_deref().map(str::trim), size)?);
    let version_id = object.take_text("VersionId")?;
    Ok(Target { key: object.require_text("Key")?, version_id, conditions })
}

fn parse_deletions(root: &mut Children) -> S3Result<Deletions> {
    let objects = root.take_all("Object");
    if !(1..=MAX_KEYS_PER_DELETE).contains(&objects.len()) {
        return Err(s3_error!(MalformedXML, "Expected 1 to {MAX_KEYS_PER_DELETE} objects."));
    }
    Ok(Deletions {
        targets: objects
            .map(|object| object.read_children(parse_target))
            .collect::<S3Result<_>>()?,
        is_quiet: root.take_value("Quiet")?.unwrap_or(false),
    })
}

/// Returns the [`BatchEntry::variant_index`] of each target. Equal targets are one deletion.
fn list_variant_indexes(targets: &[Target]) -> Vec<usize> {
    let mut variants_by_version = BTreeMap::<_, Vec<_>>::new();
    let indexes = targets.iter().map(|Target { key, version_id, conditions }| {
        let variants = variants_by_version.entry((key, version_id)).or_default();
        variants.iter().position(|variant| *variant == conditions).unwrap_or_else(|| {
            variants.push(conditions);
            variants.len() - 1
        })
    });
    indexes.collect()
}

async fn delete_target(
    service: &Service,
    request: &Request<'_>,
    target: &Target,
    variant_index: usize,
) -> RequestResult<Deleted> {
    check_key(&target.key)?;
    let version_id = target.version_id.as_deref().map(parse_version_id).transpose()?;
    let operation = Operation::DeleteObject;
    let bucket = request.get_bucket();
    service.check_version_access(request, operation, bucket, &target.key, version_id).await?;
    if let Some(option) = RequestOption::find_in_conditions(&target.conditions) {
        let object = OptionTarget { bucket, key: &target.key, version_id };
        service.authorize_option_on(request, option, object)?;
    }
    let mut write = request.create_write_for_key(service, &target.key)?;
    write.batch_entry = BatchEntry { version_id, variant_index };
    write.version_id = version_id;
    write.conditions.clone_from(&target.conditions);
    commit_deletion(service, request.context, write).await
}

/// Like `join_all`, but no poll is long.
async fn run_concurrently<F: Future>(deletions: impl Iterator<Item = F>) -> Vec<F::Output> {
    let mut running = FuturesOrdered::new();
    let mut results = Vec::new();
    for (count, deletion) in (1..).zip(deletions) {
        running.push_back(deletion);
        if count % DELETIONS_PER_POLL == 0 {
            while let Poll::Ready(Some(result)) = futures::poll!(running.next()) {
                results.push(result);
            }
            tokio::task::yield_now().await;
        }
    }
    results.extend(running.collect::<Vec<_>>().await);
    results
}

fn write_target(xml: &mut XmlWriter, target: &Target) {
    xml.write_text("Key", &target.key);
    xml.write_texts("VersionId", &target.version_id);
}

/// The reservation pays for the parsed document, its deletions and its response.
async fn admit_deletions(
    service: &Service,
    request: &Request<'_>,
) -> RequestResult<(Deletions, Reservation)> {
    let size = request.get_document().len();
    let reservation =
        service.objects.admit_batch(request.context, estimate_key_count(size), size).await?;
    let root = Element::parse(request.get_document(), &["Delete"])?;
    Ok((root.read_children(parse_deletions)?, reservation))
}

/// Each target has its own request ID, so a retry repeats only the deletions that were not decided.
pub async fn delete_objects(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let (mut batch, mut reservation) = admit_deletions(service, request).await?;
    let keys = batch.targets.iter().map(|target| &*target.key);
    let failing_shard_ids = service.objects.find_failing_shards(keys);
    if !failing_shard_ids.is_empty() {
        drop((batch, reservation));
        service.objects.wait_for_shards(request.context, &failing_shard_ids).await?;
        (batch, reservation) = admit_deletions(service, request).await?;
    }
    let (Deletions { targets, is_quiet }, _reservation) = (batch, reservation);
    let deletions = (targets.iter().zip(list_variant_indexes(&targets)))
        .map(|(target, variant_index)| delete_target(service, request, target, variant_index));
    let mut results = run_concurrently(deletions).await;
    // SDKs retry a failed request, but not a failed key.
    let fails_request = |result: &RequestResult<Deleted>| {
        let code = result.as_ref().err().map(|error| error.code());
        matches!(code, Some(ErrorCode::SlowDown | ErrorCode::NoSuchBucket))
    };
    if let Some(index) = results.iter().position(fails_request) {
        results.swap_remove(index)?;
    }
    let mut response = create_xml_response("DeleteResult", |xml| {
        for (target, result) in targets.iter().zip(&results).filter(|_| !is_quiet) {
            let Ok(deleted) = result else { continue };
            xml.write_element("Deleted", |xml| {
                write_target(xml, target);
                if deleted.is_delete_marker {
                    xml.write_text("DeleteMarker", true);
                    xml.write_texts("DeleteMarkerVersionId", deleted.version_id);
                }
            });
        }
        for (target, result) in targets.iter().zip(&results) {
            let Err(error) = result else { continue };
            xml.write_element("Error", |xml| {
                write_target(xml, target);
                xml.write_text("Code", error.code().get_name());
                xml.write_text("Message", error.message());
            });
        }
    });
    let mut errors = results.iter().filter_map(|result| result.as_ref().err());
    if let Some(error) = errors.find(|error| error.code().get_status().is_server_error()) {
        DocumentError::attach_to(&mut response).set_error(error);
    }
    Ok(response)
}
