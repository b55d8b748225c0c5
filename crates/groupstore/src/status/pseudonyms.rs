//! The metrics for a scrape without the status password.
//!
//! Every series is kept, so that alerts work without the password. Only the names of buckets, access
//! keys and targets are replaced, by pseudonyms that are equal on all nodes.

use groupstore_object_store::compute_digest;
use prometheus::TextEncoder;

const PRIVATE_LABELS: [&str; 3] = ["access_key", "bucket", "target"];
/// These values stand for no name, and for the names beyond a limit.
const PLACEHOLDERS: [&str; 2] = ["", "(other)"];

fn compute_pseudonym(password: &str, name: &str) -> String {
    hex::encode(compute_digest::<8>(&(password, name)))
}

pub fn render_pseudonymous_metrics(password: &str) -> String {
    let mut families = prometheus::gather();
    for metric in families.iter_mut().flat_map(|family| family.mut_metric()) {
        let mut labels = metric.take_label();
        for label in &mut labels {
            if PRIVATE_LABELS.contains(&label.name()) && !PLACEHOLDERS.contains(&label.value()) {
                label.set_value(compute_pseudonym(password, label.value()));
            }
        }
        metric.set_label(labels);
    }
    TextEncoder::new().encode_to_string(&families).expect("every family has a name")
}
