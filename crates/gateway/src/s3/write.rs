//! PutObject, DeleteObject and DeleteObjects.

use futures::future::join_all;
use groupstore_controller::catalog::Permission;
use groupstore_index::protocol::Condition;
use groupstore_types::ObjectKey;
use s3s::dto::*;
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::api::{Api, Reply};
use super::auth::{check_permission, check_version_id};
use super::body::VerifiedBody;
use super::conditions::{create_etag_condition, parse_write_conditions};
use super::headers::extract_attributes;
use super::lifecycle::insert_expiration;
use super::response::{convert_unix_seconds, create_upload_response};
use super::transfer::TransferRequest;
use super::xml_body::verify_xml_checksum;
use groupstore_http1::Response;

const MAX_KEYS_PER_DELETE: usize = 1000;
const MAX_KEY_LENGTH: usize = 1024;

/// For keys that are not in the request's path, where `s3s` checks them.
pub fn check_key(key: &str) -> S3Result {
    match key.len() {
        0 => Err(s3_error!(InvalidArgument, "The key is missing or empty.")),
        1..=MAX_KEY_LENGTH => Ok(()),
        length => Err(s3_error!(
            KeyTooLongError,
            "The key has {length} bytes; the limit is {MAX_KEY_LENGTH}."
        )),
    }
}

pub async fn put_object(
    api: &Api,
    request: &mut TransferRequest<'_>,
    body: VerifiedBody<'_>,
) -> S3Result<Response> {
    let headers = &request.head.headers;
    let (source, expected) = body.open_source(headers)?;
    let attributes = extract_attributes(headers)?;
    let bucket = api.resolve_bucket(request.bucket).await?;
    let mut write = request.create_write(api, bucket.id);
    write.conditions = parse_write_conditions(headers)?;
    request.release_head();
    let verify_digest = |digest: &_| expected.verify_digest(digest);
    let digest = api.objects.put_object(write, attributes, source, verify_digest).await?;
    let mut response = create_upload_response(&digest);
    insert_expiration(response.headers_mut(), &bucket, request.key, || {
        api.objects.environment().system.get_unix_time_ms()
    });
    Ok(response)
}

fn list_delete_conditions(
    size: Option<i64>,
    modified: &Option<Timestamp>,
) -> impl Iterator<Item = Condition> {
    let modified = modified.as_ref().map(convert_unix_seconds).map(Condition::ModifiedUnixSeconds);
    modified.into_iter().chain(size.map(|size| Condition::Size(size as u64)))
}

pub async fn delete_object(
    api: &Api,
    request: &S3Request<DeleteObjectInput>,
) -> Reply<DeleteObjectOutput> {
    let input = &request.input;
    let mut write = api.resolve_write(request, &input.bucket, &input.key).await?;
    write.conditions = parse_write_conditions(&request.headers)?;
    write
        .conditions
        .extend(list_delete_conditions(input.if_match_size, &input.if_match_last_modified_time));
    api.objects.delete_object(write).await?;
    Ok(S3Response::new(Default::default()))
}

/// Each key has its own request ID, so a retry repeats only the deletions that were not decided.
pub async fn delete_objects(
    api: &Api,
    request: &S3Request<DeleteObjectsInput>,
) -> Reply<DeleteObjectsOutput> {
    let input = &request.input;
    let targets = &input.delete.objects;
    if !(1..=MAX_KEYS_PER_DELETE).contains(&targets.len()) {
        return Err(s3_error!(MalformedXML, "Expected 1 to {MAX_KEYS_PER_DELETE} objects."));
    }
    verify_xml_checksum(request)?;
    let bucket_id = api.resolve_bucket(&input.bucket).await?.id;
    let deletions = targets.iter().map(|target| async move {
        check_permission(request, Permission::Write, &input.bucket, &target.key)?;
        check_key(&target.key)?;
        check_version_id(target.version_id.as_deref())?;
        let mut write = api.create_write(
            request,
            &input.bucket,
            ObjectKey { bucket_id, key: target.key.clone() },
        );
        write
            .conditions
            .extend(target.e_tag.as_ref().map(|etag| create_etag_condition(etag.value())));
        write.conditions.extend(list_delete_conditions(target.size, &target.last_modified_time));
        S3Result::Ok(api.objects.delete_object(write).await?)
    });
    let results: Vec<S3Result> = join_all(deletions).await;
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    for (target, result) in targets.iter().zip(results) {
        let (key, version_id) = (Some(target.key.clone()), target.version_id.clone());
        match result {
            Ok(()) if input.delete.quiet == Some(true) => {}
            Ok(()) => deleted.push(DeletedObject { key, version_id, ..Default::default() }),
            // SDKs retry a failed request, but not a failed key.
            Err(error)
                if matches!(error.code(), S3ErrorCode::SlowDown | S3ErrorCode::NoSuchBucket) =>
            {
                return Err(error);
            }
            Err(error) => {
                let (code, message) =
                    (Some(error.code().as_str().into()), error.message().map(Into::into));
                errors.push(Error { key, version_id, code, message });
            }
        }
    }
    Ok(S3Response::new(DeleteObjectsOutput {
        deleted: Some(deleted),
        errors: Some(errors),
        request_charged: None,
    }))
}
