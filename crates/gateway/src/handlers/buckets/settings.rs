//! A bucket's tags and default encryption.

use groupstore_controller::catalog::{BucketChange, EncryptionSettings};
use groupstore_http1::Response;
use groupstore_s3_protocol::attributes::{
    MAX_BUCKET_TAG_COUNT, create_tagging_document, parse_tagging_document,
};
use groupstore_s3_protocol::encryption::ALGORITHM;
use groupstore_s3_protocol::xml::{Children, Element};
use groupstore_s3_protocol::{S3Result, s3_error};
use http::StatusCode;

use super::configure_bucket;
use crate::pipeline::response::{convert_document, create_xml_response};
use crate::pipeline::{Request, RequestResult, Service};

const ENCRYPTION_ROOT_NAME: &str = "ServerSideEncryptionConfiguration";

pub async fn get_bucket_tagging(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let tags = &request.fetch_bucket(service).await?.settings.tags;
    if tags.is_empty() {
        Err(s3_error!(NoSuchTagSet, "The bucket has no tags."))?;
    }
    Ok(convert_document(create_tagging_document(tags)))
}

pub async fn put_bucket_tagging(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let tags = parse_tagging_document(request.get_document(), MAX_BUCKET_TAG_COUNT)?;
    configure_bucket(service, request, BucketChange::SetTags(tags), StatusCode::NO_CONTENT).await
}

pub async fn delete_bucket_tagging(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let change = BucketChange::SetTags(Vec::new());
    configure_bucket(service, request, change, StatusCode::NO_CONTENT).await
}

/// Every bucket encrypts new objects with SSE-S3, whatever was configured.
pub async fn get_bucket_encryption(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let settings = request.fetch_bucket(service).await?.settings.encryption;
    Ok(create_xml_response(ENCRYPTION_ROOT_NAME, |xml| {
        xml.write_element("Rule", |xml| {
            xml.write_element("ApplyServerSideEncryptionByDefault", |xml| {
                xml.write_text("SSEAlgorithm", ALGORITHM);
            });
            xml.write_text("BucketKeyEnabled", settings.is_bucket_key_enabled);
            if settings.blocks_customer_keys {
                xml.write_element("BlockedEncryptionTypes", |xml| {
                    xml.write_text("EncryptionType", "SSE-C");
                });
            }
        });
    }))
}

fn check_default_encryption(default: &mut Children) -> S3Result {
    let has_kms_key = default.take_text("KMSMasterKeyID")?.is_some_and(|id| !id.is_empty());
    match default.require_text("SSEAlgorithm")? {
        name if name.starts_with("aws:") => {
            Err(s3_error!(NotImplemented, "SSE-KMS is not supported. Use {ALGORITHM}."))
        }
        name if name != ALGORITHM => {
            Err(s3_error!(MalformedXML, "SSEAlgorithm must be {ALGORITHM}."))
        }
        _ if has_kms_key => Err(s3_error!(InvalidArgument, "A KMS key needs SSE-KMS.")),
        _ => Ok(()),
    }
}

fn parse_encryption_rule(rule: &mut Children) -> S3Result<EncryptionSettings> {
    if let Some(default) = rule.take_element("ApplyServerSideEncryptionByDefault")? {
        default.read_children(check_default_encryption)?;
    }
    let blocked_types = (rule.take_element("BlockedEncryptionTypes")?.unwrap_or_default())
        .read_children(|types| types.take_texts("EncryptionType"))?;
    if !blocked_types.iter().all(|name| name == "NONE" || name == "SSE-C") {
        return Err(s3_error!(MalformedXML, "EncryptionType must be NONE or SSE-C."));
    }
    Ok(EncryptionSettings {
        is_bucket_key_enabled: rule.take_value("BucketKeyEnabled")?.unwrap_or(false),
        blocks_customer_keys: blocked_types.iter().any(|name| name == "SSE-C"),
    })
}

pub async fn put_bucket_encryption(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let settings = Element::parse(request.get_document(), &[ENCRYPTION_ROOT_NAME])?
        .read_children(|root| root.require_element("Rule")?.read_children(parse_encryption_rule))?;
    configure_bucket(service, request, BucketChange::SetEncryption(settings), StatusCode::OK).await
}

pub async fn delete_bucket_encryption(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let change = BucketChange::SetEncryption(EncryptionSettings::default());
    configure_bucket(service, request, change, StatusCode::NO_CONTENT).await
}
