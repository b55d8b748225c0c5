//! Object tags.

use groupstore_index::rows::Tags;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::api::{Api, Reply};
use super::xml_body::verify_xml_checksum;

const MAX_TAG_COUNT: usize = 10;
const MAX_KEY_LENGTH: usize = 128;
const MAX_VALUE_LENGTH: usize = 256;

fn validate_tags(mut tags: Tags) -> S3Result<Tags> {
    tags.sort();
    let has_valid_length = |(key, value): &(String, String)| {
        (1..=MAX_KEY_LENGTH).contains(&key.chars().count())
            && value.chars().count() <= MAX_VALUE_LENGTH
    };
    if tags.len() > MAX_TAG_COUNT || !tags.is_sorted_by(|left, right| left.0 < right.0) {
        Err(s3_error!(InvalidTag, "Expected at most {MAX_TAG_COUNT} tags, with distinct keys."))
    } else if !tags.iter().all(has_valid_length) {
        Err(s3_error!(
            InvalidTag,
            "A tag key has 1 to {MAX_KEY_LENGTH} characters, and a value at most {MAX_VALUE_LENGTH}."
        ))
    } else {
        Ok(tags)
    }
}

pub fn parse_tagging_header(value: &[u8]) -> S3Result<Tags> {
    validate_tags(form_urlencoded::parse(value).into_owned().collect())
}

pub fn parse_tagging(tagging: Tagging) -> S3Result<Tags> {
    let convert_tag = |tag: Tag| (tag.key.unwrap_or_default(), tag.value.unwrap_or_default());
    validate_tags(tagging.tag_set.into_iter().map(convert_tag).collect())
}

pub async fn get_object_tagging(
    api: &Api,
    request: &S3Request<GetObjectTaggingInput>,
) -> Reply<GetObjectTaggingOutput> {
    let input = &request.input;
    let tags = api.get_row(&input.bucket, &input.key).await?.value.attributes.tags;
    let tag_set = tags.into_iter().map(|(key, value)| Tag { key: Some(key), value: Some(value) });
    Ok(S3Response::new(GetObjectTaggingOutput { tag_set: tag_set.collect(), version_id: None }))
}

pub async fn put_object_tagging(
    api: &Api,
    request: &S3Request<PutObjectTaggingInput>,
) -> Reply<PutObjectTaggingOutput> {
    verify_xml_checksum(request)?;
    let input = &request.input;
    let write = api.resolve_write(request, &input.bucket, &input.key).await?;
    api.objects.set_tags(write, parse_tagging(input.tagging.clone())?).await?;
    Ok(S3Response::new(Default::default()))
}

pub async fn delete_object_tagging(
    api: &Api,
    request: &S3Request<DeleteObjectTaggingInput>,
) -> Reply<DeleteObjectTaggingOutput> {
    let input = &request.input;
    let write = api.resolve_write(request, &input.bucket, &input.key).await?;
    api.objects.set_tags(write, Tags::new()).await?;
    Ok(S3Response::new(Default::default()))
}
