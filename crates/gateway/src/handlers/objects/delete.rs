//! DeleteObject and DeleteObjects.

use futures::future::join_all;
use groupstore_http1::Response;
use groupstore_index::protocol::Rejection;
use groupstore_object_store::{GatewayError, WriteRequest};
use groupstore_s3_protocol::conditions::{
    create_delete_conditions, create_etag_condition, parse_delete_conditions,
};
use groupstore_s3_protocol::xml::{Children, Element, XmlWriter};
use groupstore_s3_protocol::{
    ErrorCode, Operation, S3Result, check_key, check_version_id, s3_error,
};
use groupstore_types::object::Condition;
use http::StatusCode;

use crate::pipeline::response::{create_empty_response, create_xml_response};
use crate::pipeline::{Request, RequestResult, Service};

const MAX_KEYS_PER_DELETE: usize = 1000;

/// An absent object meets a condition on its size or its time, but not one on its ETag.
async fn commit_deletion(service: &Service, write: WriteRequest) -> RequestResult {
    let needs_object = (write.conditions.iter())
        .any(|condition| matches!(condition, Condition::Exists | Condition::ETag(_)));
    match service.objects.delete_object(write).await {
        Err(GatewayError::Rejected(Rejection::NoSuchKey)) if !needs_object => Ok(()),
        result => Ok(result?),
    }
}

pub async fn delete_object(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let mut write = request.create_write(service)?;
    write.conditions = parse_delete_conditions(&request.head.headers)?;
    commit_deletion(service, write).await?;
    Ok(create_empty_response(StatusCode::NO_CONTENT))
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
    let version_id = object.take_text("VersionId")?.filter(|id| !id.is_empty());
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

async fn delete_target(service: &Service, request: &Request<'_>, target: &Target) -> RequestResult {
    check_key(&target.key)?;
    service.check_access(request, Operation::DeleteObject, request.get_bucket(), &target.key)?;
    check_version_id(target.version_id.as_deref())?;
    let mut write = request.create_write_for_key(service, &target.key)?;
    write.conditions.clone_from(&target.conditions);
    commit_deletion(service, write).await
}

fn write_target(xml: &mut XmlWriter, target: &Target) {
    xml.write_text("Key", &target.key);
    xml.write_texts("VersionId", &target.version_id);
}

/// Each key has its own request ID, so a retry repeats only the deletions that were not decided.
pub async fn delete_objects(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let Deletions { targets, is_quiet } =
        Element::parse(request.get_document(), &["Delete"])?.read_children(parse_deletions)?;
    let mut results =
        join_all(targets.iter().map(|target| delete_target(service, request, target))).await;
    // SDKs retry a failed request, but not a failed key.
    let fails_request = |result: &RequestResult| {
        let code = result.as_ref().err().map(|error| error.code());
        matches!(code, Some(ErrorCode::SlowDown | ErrorCode::NoSuchBucket))
    };
    if let Some(index) = results.iter().position(fails_request) {
        results.swap_remove(index)?;
    }
    Ok(create_xml_response("DeleteResult", |xml| {
        for (target, _) in targets.iter().zip(&results).filter(|(_, x)| x.is_ok() && !is_quiet) {
            xml.write_element("Deleted", |xml| write_target(xml, target));
        }
        for (target, result) in targets.iter().zip(&results) {
            let Err(error) = result else { continue };
            xml.write_element("Error", |xml| {
                write_target(xml, target);
                xml.write_text("Code", error.code().get_name());
                xml.write_text("Message", error.message());
            });
        }
    }))
}
