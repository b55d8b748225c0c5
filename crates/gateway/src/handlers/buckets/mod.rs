//! Creating, finding, listing and deleting buckets. The submodules configure them.

pub mod cors;
pub mod lifecycle;
mod lifecycle_rules;
pub mod notification;
pub mod policy;
pub mod settings;
pub mod versioning;

use std::sync::Arc;

use groupstore_controller::catalog::{
    BucketChange, BucketCreation, CreationResult, Deletion, PublicAccess, RequestOutcome,
};
use groupstore_http1::Response;
use groupstore_object_store::{DeletionResult, RequestToken, compute_digest};
use groupstore_s3_protocol::attributes::{MAX_BUCKET_TAG_COUNT, parse_acl, parse_tag_set};
use groupstore_s3_protocol::headers::{format_header_value, insert_header};
use groupstore_s3_protocol::policy::RequestOption;
use groupstore_s3_protocol::xml::Element;
use groupstore_s3_protocol::{S3Result, s3_error};
use groupstore_types::object::{CannedAcl, Tags};
use groupstore_types::{RequestId, codec};
use http::{StatusCode, header};

use super::origin::insert_site_details;
use crate::pipeline::response::{
    create_empty_response, create_xml_response, write_owner, write_time,
};
use crate::pipeline::{
    OptionTarget, Request, RequestError, RequestResult, Service, create_denial, require_bucket,
};

const MAX_BUCKETS_PER_PAGE: usize = 10_000;
const MAX_CONFIGURATION_BYTES: usize = 256 << 10;

/// The ID under which the controller records `step` of the request. It covers the request's content.
fn derive_request_id(
    service: &Service,
    request: &Request,
    step: impl serde::Serialize,
) -> RequestResult<RequestId> {
    let (RequestToken::Exact(id)
    | RequestToken::Invocation { id, .. }
    | RequestToken::Generated { id, .. }) = request.create_token(service, "")?;
    Ok(RequestId(compute_digest(&(id, request.operation.get_name(), request.get_document(), step))))
}

/// Refuses a duplicate that may be the request of another process, because it was not applied.
fn check_duplicate(service: &Service, request: &Request) -> RequestResult {
    if request.create_token(service, "")?.may_share_id() {
        Err(s3_error!(
            OperationAborted,
            "An identical request with this invocation ID was applied, so this one was not."
        ))?;
    }
    Ok(())
}

/// Applies `change` to the request's bucket. This gateway uses the result at once.
pub async fn configure_bucket(
    service: &Service,
    request: &Request<'_>,
    change: BucketChange,
    status: StatusCode,
) -> RequestResult<Response> {
    if codec::encode(&change).len() > MAX_CONFIGURATION_BYTES {
        Err(s3_error!(InvalidRequest, "The rules exceed {MAX_CONFIGURATION_BYTES} bytes."))?;
    }
    let bucket = request.fetch_bucket(service).await?;
    let is_preliminary = matches!(change, BucketChange::SetTransitionMinimumSize(_));
    let acl = request.head.headers.get("x-amz-acl").map(|value| value.as_bytes());
    let request_id = derive_request_id(service, request, (is_preliminary, acl))?;
    let catalog = &service.catalog;
    match catalog
        .change_bucket_once(request.context, request_id, &bucket.name, bucket.id, change.clone())
        .await?
    {
        Ok(bucket) => drop(require_bucket(bucket)?),
        Err(_) if change.is_in_effect(&*request.fetch_bucket(service).await?) => {}
        Err(_) => check_duplicate(service, request)?,
    }
    service.catalog.fetch_bucket(request.context, &bucket.name).await?;
    Ok(create_empty_response(status))
}

/// Checks a `CreateBucketConfiguration`, and returns its tags.
fn parse_configuration(xml: &[u8], region: &str) -> S3Result<Tags> {
    if xml.trim_ascii().is_empty() {
        return Ok(Tags::new());
    }
    // Some SDKs name the root after their own type.
    let root_names = ["CreateBucketConfiguration", "CreateBucketConstraint"];
    Element::parse(xml, &root_names)?.read_children(|configuration| {
        configuration.refuse_elements(&["Bucket", "Location"])?;
        let constraint = configuration.take_text("LocationConstraint")?.unwrap_or_default();
        if !constraint.is_empty() && constraint != region {
            return Err(s3_error!(InvalidLocationConstraint, "The cluster's region is {region}."));
        }
        let tags = configuration.take_element("Tags")?;
        tags.map_or(Ok(Tags::new()), |tags| parse_tag_set(tags, MAX_BUCKET_TAG_COUNT))
    })
}

/// Creating an existing bucket succeeds, as it does for its owner in `us-east-1`.
pub async fn create_bucket(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let name = &*request.head.bucket;
    let tags = parse_configuration(request.get_document(), &service.settings.region)?;
    let acl = parse_acl(&request.head.headers)?;
    service.check_new_acl(None, acl)?;
    let mut changes = Vec::new();
    changes.extend(
        (acl != CannedAcl::Private)
            .then_some((RequestOption::SetBucketAcl, BucketChange::SetAcl(acl))),
    );
    changes.extend(
        (!tags.is_empty()).then_some((RequestOption::SetBucketTags, BucketChange::SetTags(tags))),
    );
    let is_admin = request.caller.is_admin();
    let mut creation = BucketCreation {
        request_id: derive_request_id(service, request, acl)?,
        name: name.into(),
        public_access: match service.settings.allows_public_acls {
            true => PublicAccess::BlockDeleted,
            false => PublicAccess::Default,
        },
        changes: changes.iter().map(|(_, change)| change.clone()).collect(),
        authorized_id: None,
    };
    let is_duplicate = is_admin
        && loop {
            match service
                .objects
                .create_bucket(request.context, &service.catalog, &creation)
                .await?
            {
                CreationResult::Applied => break false,
                CreationResult::Duplicate => break true,
                // Only an existing bucket can have a block or a policy that refuses `changes`.
                CreationResult::Conflict(bucket) => {
                    let bucket = Arc::from(bucket);
                    service.check_new_acl(Some(&bucket), acl)?;
                    let target = OptionTarget { bucket: &bucket, key: "", version_id: None };
                    for (option, _) in &changes {
                        service.authorize_option_on(request, *option, target)?;
                    }
                    creation.authorized_id = Some(bucket.id);
                }
            }
        };
    // The lookup also replaces a cached bucket of the same name.
    let bucket = service.catalog.fetch_bucket(request.context, name).await?;
    let exists = bucket.is_some();
    let is_in_effect =
        bucket.is_some_and(|bucket| changes.iter().all(|(_, change)| change.is_in_effect(&bucket)));
    if is_duplicate && !is_in_effect {
        check_duplicate(service, request)?;
    }
    if !(is_admin || exists && changes.is_empty()) {
        return Err(create_denial().into());
    }
    let mut response = Response::default();
    response.headers_mut().insert(header::LOCATION, format_header_value(format_args!("/{name}")));
    Ok(response)
}

pub async fn delete_bucket(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    // The policy of the bucket that has the name now decides, and not that of a cached one.
    let bucket = service.fetch_bucket(request.context, &request.head.bucket).await?;
    service.check_access(request, request.operation, &bucket, "")?;
    let request_id = derive_request_id(service, request, ())?;
    match service
        .objects
        .delete_bucket(request.context, &service.catalog, &bucket.name, request_id)
        .await?
    {
        DeletionResult::Deleted => {}
        DeletionResult::Duplicate => check_duplicate(service, request)?,
        DeletionResult::NoSuchBucket => require_bucket(None)?,
        DeletionResult::NotEmpty => Err(s3_error!(BucketNotEmpty, "The bucket is not empty."))?,
    }
    Ok(create_empty_response(StatusCode::NO_CONTENT))
}

/// Answers a DeleteBucket whose bucket does not exist, which its own earlier attempt may have deleted.
pub async fn answer_repeated_deletion(
    service: &Service,
    request: &Request<'_>,
    error: RequestError,
) -> RequestResult<Response> {
    let request_id = derive_request_id(service, request, ())?;
    let catalog = &service.catalog;
    // An anonymous client must not be able to make the controller write.
    let outcome = match request.caller.key {
        Some(_) => Some(
            catalog
                .record_request(request.context, request_id, RequestOutcome::NoSuchBucket)
                .await?,
        ),
        None => catalog.find_request(request.context, request_id).await?,
    };
    match outcome {
        Some(RequestOutcome::Applied) => Ok(create_empty_response(StatusCode::NO_CONTENT)),
        _ => Err(error),
    }
}

pub async fn head_bucket(service: &Service, request: &mut Request<'_>) -> RequestResult<Response> {
    request.fetch_bucket(service).await?;
    let mut response = Response::default();
    let region = service.settings.region.as_bytes();
    insert_header(response.headers_mut(), "x-amz-bucket-region", region)?;
    request.insert_origin(response.headers_mut(), None);
    insert_site_details(service, request, response.headers_mut()).await?;
    Ok(response)
}

pub async fn get_bucket_location(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    request.fetch_bucket(service).await?;
    let region = Some(&*service.settings.region).filter(|region| *region != "us-east-1");
    Ok(create_xml_response("LocationConstraint", |xml| xml.write_characters(region.unwrap_or(""))))
}

pub async fn list_buckets(service: &Service, request: &mut Request<'_>) -> RequestResult<Response> {
    let query = &request.head.query;
    let max_buckets = query.parse_value("max-buckets")?.unwrap_or(MAX_BUCKETS_PER_PAGE);
    if !(1..=MAX_BUCKETS_PER_PAGE).contains(&max_buckets) {
        Err(s3_error!(InvalidArgument, "max-buckets must be 1 to {MAX_BUCKETS_PER_PAGE}."))?;
    }
    let prefix = query.find_text("prefix")?;
    let first_name = query.get_text("continuation-token")?;
    let region = &service.settings.region;
    let is_in_region = query.find_text("bucket-region")?.is_none_or(|other| other == region);
    let mut buckets = service.catalog.list_buckets(request.context).await?;
    buckets.retain(|bucket| {
        bucket.deletion != Some(Deletion::Committed)
            && request.caller.key.as_ref().is_some_and(|key| key.is_bucket_visible(&bucket.name))
            && bucket.name.starts_with(prefix.unwrap_or_default())
            && *bucket.name >= *first_name
            && is_in_region
    });
    Ok(create_xml_response("ListAllMyBucketsResult", |xml| {
        xml.write_element("Owner", write_owner);
        xml.write_element("Buckets", |xml| {
            for bucket in buckets.iter().take(max_buckets) {
                xml.write_element("Bucket", |xml| {
                    xml.write_text("Name", &bucket.name);
                    write_time(xml, "CreationDate", bucket.created_unix_ms);
                    xml.write_text("BucketRegion", region);
                });
            }
        });
        xml.write_texts("ContinuationToken", buckets.get(max_buckets).map(|bucket| &bucket.name));
        xml.write_texts("Prefix", prefix);
    }))
}
