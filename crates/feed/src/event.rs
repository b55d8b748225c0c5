//! Events: their names, their filters and AWS's JSON. Performs no I/O.

use std::time::{Duration, UNIX_EPOCH};

use groupstore_index::feed::{ChangeKind, Entry, EntryContent, ObjectChange, Sequence};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Without the prefix `s3:`, as a record has them.
const EVENT_NAMES: [&str; 12] = [
    "ObjectCreated:Put",
    "ObjectCreated:Post",
    "ObjectCreated:Copy",
    "ObjectCreated:CompleteMultipartUpload",
    "ObjectRemoved:Delete",
    "ObjectRemoved:DeleteMarkerCreated",
    "LifecycleExpiration:Delete",
    "LifecycleExpiration:DeleteMarkerCreated",
    "ObjectTagging:Put",
    "ObjectTagging:Delete",
    "ObjectAcl:Put",
    "ReducedRedundancyLostObject",
];

/// One committed change.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Event {
    /// Rises among the events of one key.
    pub sequencer: Sequence,
    pub unix_time_ms: u64,
    pub change: ObjectChange,
    /// The ID of the notification rule that selected the event.
    pub rule_id: String,
}

impl Event {
    /// Returns `None` if `entry` is not a change.
    pub(crate) fn from_entry(entry: Entry) -> Option<Self> {
        let EntryContent::Change(mut change) = entry.content else { return None };
        if change.kind == ChangeKind::ExpireWithMarker {
            // The entry describes the expired object, for replication. The event is the marker's.
            change.body = None;
        }
        let sequencer = entry.sequence;
        let unix_time_ms = entry.unix_time_ms;
        Some(Self { sequencer, unix_time_ms, change, rule_id: String::new() })
    }

    pub fn get_name(&self) -> &'static str {
        match self.change.kind {
            ChangeKind::Put => "ObjectCreated:Put",
            ChangeKind::Post => "ObjectCreated:Post",
            ChangeKind::Copy => "ObjectCreated:Copy",
            ChangeKind::CompleteUpload => "ObjectCreated:CompleteMultipartUpload",
            ChangeKind::Delete | ChangeKind::Erase => "ObjectRemoved:Delete",
            ChangeKind::CreateMarker => "ObjectRemoved:DeleteMarkerCreated",
            ChangeKind::Expire => "LifecycleExpiration:Delete",
            ChangeKind::ExpireWithMarker => "LifecycleExpiration:DeleteMarkerCreated",
            ChangeKind::PutTags => "ObjectTagging:Put",
            ChangeKind::DeleteTags => "ObjectTagging:Delete",
            ChangeKind::SetAcl => "ObjectAcl:Put",
            ChangeKind::Lose => "ReducedRedundancyLostObject",
        }
    }

    pub fn format_time(&self) -> String {
        let time = UNIX_EPOCH + Duration::from_millis(self.unix_time_ms);
        humantime::format_rfc3339_millis(time).to_string()
    }

    /// Of a fixed length, so that text and numbers sort alike.
    pub fn format_sequencer(&self) -> String {
        format!("{:016X}", self.sequencer.0)
    }

    /// The feed does not record who made a change, so the fields for that are empty.
    pub fn create_record(&self, bucket_name: &str, region: &str) -> Value {
        let ObjectChange { key, version_id, body, .. } = &self.change;
        let segments = key
            .split('/')
            .map(|segment| String::from_iter(form_urlencoded::byte_serialize(segment.as_bytes())));
        let mut object = json!({ "key": Vec::from_iter(segments).join("/"), "sequencer": self.format_sequencer() });
        if let Some(body) = body {
            object["size"] = body.size.into();
            object["eTag"] = body.etag.to_string().into();
        }
        if let Some(version_id) = version_id {
            object["versionId"] = version_id.to_string().into();
        }
        json!({
            "eventVersion": "2.1",
            "eventSource": "aws:s3",
            "awsRegion": region,
            "eventTime": self.format_time(),
            "eventName": self.get_name(),
            "userIdentity": { "principalId": "" },
            "requestParameters": { "sourceIPAddress": "" },
            "responseElements": { "x-amz-request-id": "", "x-amz-id-2": "" },
            "s3": {
                "s3SchemaVersion": "1.0",
                "configurationId": self.rule_id,
                "bucket": {
                    "name": bucket_name,
                    "ownerIdentity": { "principalId": "" },
                    "arn": format!("arn:aws:s3:::{bucket_name}"),
                },
                "object": object,
            },
        })
    }
}

pub fn format_event_document(bucket_name: &str, region: &str, events: &[Event]) -> String {
    let records = events.iter().map(|event| event.create_record(bucket_name, region));
    json!({ "Records": Value::from_iter(records) }).to_string()
}

/// Has the shape of AWS's test event, and empty `Records` for a receiver that knows only those.
fn format_notice(event_name: &str, bucket_name: &str) -> String {
    json!({ "Service": "groupstore", "Event": event_name, "Bucket": bucket_name, "Records": [] })
        .to_string()
}

pub fn format_gap_document(bucket_name: &str) -> String {
    format_notice("groupstore:Gap", bucket_name)
}

pub fn format_erasure_document(bucket_name: &str) -> String {
    format_notice("groupstore:Erasure", bucket_name)
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventFilter {
    /// Such as `s3:ObjectCreated:Put` or `s3:ObjectCreated:*`.
    pub event_patterns: Vec<String>,
    pub prefix: String,
    pub suffix: String,
}

fn matches_pattern(pattern: &str, name: &str) -> bool {
    let Some(pattern) = pattern.strip_prefix("s3:") else { return false };
    match pattern.strip_suffix(":*") {
        Some(family) => name.split(':').next() == Some(family),
        None => pattern == name,
    }
}

/// Whether `pattern` selects any event that groupstore produces.
pub fn is_event_name(pattern: &str) -> bool {
    EVENT_NAMES.iter().any(|name| matches_pattern(pattern, name))
}

impl EventFilter {
    /// A notification rule writes its prefix and suffix form-encoded, as an event writes its key.
    /// Returns `None` if one of them does not decode to UTF-8.
    pub fn decode_key_filters(&self) -> Option<Self> {
        let decode = |text: &str| {
            percent_decode_str(&text.replace('+', " ")).decode_utf8().ok().map(String::from)
        };
        Some(Self { prefix: decode(&self.prefix)?, suffix: decode(&self.suffix)?, ..self.clone() })
    }

    /// Makes [`Self::decode_key_filters`] return the present prefix and suffix.
    pub(crate) fn escape_key_filters(&mut self) {
        for text in [&mut self.prefix, &mut self.suffix] {
            *text = text.replace('%', "%25").replace('+', "%2B");
        }
    }

    pub fn matches_event(&self, event: &Event) -> bool {
        let key = &event.change.key;
        key.starts_with(&self.prefix)
            && key.ends_with(&self.suffix)
            && self.event_patterns.iter().any(|pattern| matches_pattern(pattern, event.get_name()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_event(key: &str) -> Event {
        let key = key.into();
        let kind = ChangeKind::Put;
        let change = ObjectChange {
            key,
            kind,
            version_id: None,
            body: None,
            origin: None,
            affects_current: true,
            timestamps: None,
        };
        Event { sequencer: Sequence(255), unix_time_ms: 1, change, rule_id: "rule".into() }
    }

    #[test]
    fn record_has_a_form_encoded_key_and_a_padded_sequencer() {
        let record = create_event("a b/c+é\"%.jpg").create_record("photos", "us-east-1");
        let expected =
            json!({ "key": "a+b/c%2B%C3%A9%22%25.jpg", "sequencer": "00000000000000FF" });
        assert_eq!(record["s3"]["object"], expected);
        assert_eq!(record["eventTime"], "1970-01-01T00:00:00.001Z");
    }

    #[test]
    fn patterns_name_an_event_or_its_family() {
        for (pattern, is_known, matches_put) in [
            ("s3:ObjectCreated:*", true, true),
            ("s3:ObjectCreated:Put", true, true),
            ("s3:ObjectCreated:Copy", true, false),
            ("s3:ObjectRemoved:*", true, false),
            ("s3:Object:*", false, false),
            ("s3:ObjectCreated:P*", false, false),
            ("ObjectCreated:Put", false, false),
        ] {
            let filter = EventFilter { event_patterns: vec![pattern.into()], ..Default::default() };
            assert_eq!(is_event_name(pattern), is_known, "pattern={pattern}");
            assert_eq!(filter.matches_event(&create_event("a")), matches_put, "pattern={pattern}");
        }
    }
}
