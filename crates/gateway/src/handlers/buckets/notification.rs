//! A bucket's notification rules, and MinIO's stream of events, which `mc watch` reads.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use groupstore_feed::{
    EventFilter, LISTENER_SLOTS, NotificationRule, SubscriptionError, SubscriptionKind,
    Subscriptions, TARGET_ARN_PREFIX, WatchItem, Watcher, is_event_name,
};
use groupstore_http1::{Response, ResponseBody};
use groupstore_object_store::GatewayError;
use groupstore_s3_protocol::xml::{Children, Element, XmlWriter};
use groupstore_s3_protocol::{S3Error, S3Result, s3_error};
use groupstore_types::BucketId;
use serde_json::json;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, timeout_at};

use super::{check_duplicate, derive_request_id};
use crate::pipeline::response::{create_typed_response, create_xml_response};
use crate::pipeline::{RenewableAuthorization, Request, RequestError, RequestResult, Service};

const MAX_RULE_COUNT: usize = 100;
const MAX_TEXT_LENGTH: usize = 1024;
/// How long a listener may fall behind, and how long its bucket records changes after it has left.
const LISTENER_RETENTION: Duration = Duration::from_secs(60);
const PING_INTERVAL: Duration = Duration::from_secs(1);

pub fn create_subscriptions(service: &Service, request: &Request) -> Subscriptions {
    Subscriptions {
        controller: service.catalog.controller().clone(),
        index: service.objects.index().clone(),
        timeout: request.context.get_deadline().saturating_duration_since(Instant::now()),
    }
}

impl From<SubscriptionError> for RequestError {
    fn from(error: SubscriptionError) -> Self {
        match error {
            SubscriptionError::Invalid(reason) => s3_error!(InvalidArgument, "{reason}.").into(),
            SubscriptionError::Controller(error) => GatewayError::from(error).into(),
            SubscriptionError::Index(error) => GatewayError::from(error).into(),
        }
    }
}

fn parse_key_filter(key_filter: &mut Children, filter: &mut EventFilter) -> S3Result {
    for rule in key_filter.take_all("FilterRule") {
        rule.read_children(|rule| {
            let field = match &*rule.require_text("Name")?.to_ascii_lowercase() {
                "prefix" => &mut filter.prefix,
                "suffix" => &mut filter.suffix,
                _ => return Err(s3_error!(InvalidArgument, "A filter is a prefix or a suffix.")),
            };
            let value = rule.take_text("Value")?.unwrap_or_default();
            if !field.is_empty() || value.len() > MAX_TEXT_LENGTH {
                let limit = format!("one prefix and one suffix of up to {MAX_TEXT_LENGTH} bytes");
                return Err(s3_error!(InvalidArgument, "A rule can have {limit}."));
            }
            *field = value;
            Ok(())
        })?;
    }
    Ok(())
}

fn parse_rule(rule: &mut Children, default_id: String) -> S3Result<NotificationRule> {
    let arn = rule.require_text("Queue")?;
    let Some(target_name) = arn.strip_prefix(TARGET_ARN_PREFIX) else {
        return Err(s3_error!(InvalidArgument, "Queue must be {TARGET_ARN_PREFIX}NAME."));
    };
    let mut filter =
        EventFilter { event_patterns: rule.take_texts("Event")?, ..Default::default() };
    if filter.event_patterns.is_empty() {
        return Err(s3_error!(MalformedXML, "A QueueConfiguration needs an Event."));
    }
    if let Some(pattern) = filter.event_patterns.iter().find(|pattern| !is_event_name(pattern)) {
        return Err(s3_error!(InvalidArgument, "The event {pattern:?} is not supported."));
    }
    if let Some(element) = rule.take_element("Filter")?
        && let Some(key_filter) = element.read_children(|element| element.take_element("S3Key"))?
    {
        key_filter.read_children(|key_filter| parse_key_filter(key_filter, &mut filter))?;
    }
    let id = rule.take_text("Id")?.filter(|id| !id.is_empty()).unwrap_or(default_id);
    Ok(NotificationRule { id, target_name: target_name.into(), filter })
}

fn parse_rules(root: &mut Children) -> S3Result<Vec<NotificationRule>> {
    root.refuse_elements(&[
        "CloudFunctionConfiguration",
        "EventBridgeConfiguration",
        "TopicConfiguration",
    ])?;
    let elements = root.take_all("QueueConfiguration");
    if elements.len() > MAX_RULE_COUNT {
        return Err(s3_error!(InvalidArgument, "Expected at most {MAX_RULE_COUNT} rules."));
    }
    let mut rules = Vec::<NotificationRule>::new();
    for (number, element) in (1..).zip(elements) {
        let rule = element.read_children(|rule| parse_rule(rule, format!("queue-{number}")))?;
        if rule.id.len() > MAX_TEXT_LENGTH || rules.iter().any(|other| other.id == rule.id) {
            let limit = format!("at most {MAX_TEXT_LENGTH} bytes");
            return Err(s3_error!(InvalidArgument, "Each Id must be unique, and have {limit}."));
        }
        rules.push(rule);
    }
    Ok(rules)
}

async fn fetch_rules(
    service: &Service,
    request: &Request<'_>,
    bucket_id: BucketId,
) -> RequestResult<Vec<NotificationRule>> {
    let settings = create_subscriptions(service, request).fetch_settings().await?;
    let mut rules = Vec::new();
    for subscription in settings.list_subscriptions(bucket_id) {
        if let SubscriptionKind::Notification(own_rules) = &subscription.kind {
            rules.extend_from_slice(own_rules);
        }
    }
    Ok(rules)
}

pub async fn put_notification(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let rules = Element::parse(request.get_document(), &["NotificationConfiguration"])?
        .read_children(parse_rules)?;
    let bucket = request.fetch_bucket(service).await?;
    let request_id = derive_request_id(service, request, ())?;
    let subscriptions = create_subscriptions(service, request);
    if !subscriptions.set_notifications(&bucket, &rules, request_id).await? {
        let stored = fetch_rules(service, request, bucket.id).await?;
        if stored.len() != rules.len() || rules.iter().any(|rule| !stored.contains(rule)) {
            check_duplicate(service, request)?;
        }
    }
    Ok(Response::default())
}

fn write_rule(
    xml: &mut XmlWriter,
    NotificationRule { id, target_name, filter }: &NotificationRule,
) {
    xml.write_text("Id", id);
    xml.write_text("Queue", format_args!("{TARGET_ARN_PREFIX}{target_name}"));
    xml.write_texts("Event", &filter.event_patterns);
    let mut key_rules = vec![("prefix", &filter.prefix), ("suffix", &filter.suffix)];
    key_rules.retain(|(_, value)| !value.is_empty());
    let write_key_rules = |xml: &mut XmlWriter| {
        for (name, value) in &key_rules {
            xml.write_element("FilterRule", |xml| {
                xml.write_text("Name", name);
                xml.write_text("Value", value);
            });
        }
    };
    if !key_rules.is_empty() {
        xml.write_element("Filter", |xml| xml.write_element("S3Key", write_key_rules));
    }
}

pub async fn get_notification(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let bucket = request.fetch_bucket(service).await?;
    let rules = fetch_rules(service, request, bucket.id).await?;
    Ok(create_xml_response("NotificationConfiguration", |xml| {
        for rule in &rules {
            xml.write_element("QueueConfiguration", |xml| write_rule(xml, rule));
        }
    }))
}

struct Listener {
    watcher: Watcher,
    filter: EventFilter,
    bucket_name: String,
    region: String,
    authorization: RenewableAuthorization,
    next_ping_at: Instant,
    _slot: SemaphorePermit<'static>,
}

impl Listener {
    /// Returns `None` to end the response. The protocol cannot express a gap, so one ends it too.
    async fn read_line(&mut self) -> Option<Bytes> {
        let mut records = Vec::new();
        while records.is_empty() && Instant::now() < self.next_ping_at {
            match timeout_at(self.next_ping_at, self.watcher.read_item()).await {
                Ok(WatchItem::Event(event)) if self.filter.matches_event(&event) => {
                    // Unlike a webhook's, these records have a prefixed name and a plain key.
                    let mut record = event.create_record(&self.bucket_name, &self.region);
                    record["eventName"] = format!("s3:{}", event.get_name()).into();
                    record["s3"]["object"]["key"] = event.change.key.into();
                    records.push(record);
                }
                Ok(WatchItem::Gap(_) | WatchItem::Erasure(_)) => return None,
                Ok(WatchItem::Event(_)) | Err(_) => {}
            }
        }
        if records.is_empty() {
            self.next_ping_at = Instant::now() + PING_INTERVAL;
        }
        let is_permitted = !LISTENER_SLOTS.is_closed() && self.authorization.is_still_valid().await;
        is_permitted.then(|| format!("{}\n", json!({ "Records": records })).into())
    }
}

/// Clients ask for events that only MinIO has, so an unknown one just matches nothing.
pub async fn listen_notification(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let query = &request.head.query;
    let patterns = query.list_parameters().iter().filter(|parameter| parameter.name == "events");
    let filter = EventFilter {
        event_patterns: patterns.map(|x| String::from_utf8_lossy(&x.value).into()).collect(),
        prefix: query.get_text("prefix")?.into(),
        suffix: query.get_text("suffix")?.into(),
    };
    let slot = LISTENER_SLOTS.try_acquire().map_err(|_| {
        S3Error::create_refusal("listeners", "The gateway has too many listeners. Retry later.")
    })?;
    let bucket = request.fetch_bucket(service).await?;
    let start = Watcher::start(
        service.objects.index(),
        bucket.id,
        None,
        LISTENER_RETENTION,
        request.context.get_deadline(),
    );
    let listener = Listener {
        watcher: start.await.map_err(GatewayError::from)?,
        filter,
        bucket_name: bucket.name.clone(),
        region: service.settings.region.clone(),
        authorization: service.retain_authorization(request),
        next_ping_at: Instant::now(),
        _slot: slot,
    };
    let lines = stream::unfold(listener, |mut listener| async {
        Some((Ok(listener.read_line().await?), listener))
    });
    Ok(create_typed_response("application/x-ndjson", ResponseBody::Chunked(lines.boxed())))
}
