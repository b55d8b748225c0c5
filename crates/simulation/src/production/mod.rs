//! All contact with the production APIs: each role's wiring, client requests and operator commands.

mod nodes;
mod operator;
mod requests;
mod subscriptions;
mod targets;
mod versions;

pub use nodes::{Node, needs_empty_directory};
pub use operator::{Operator, list_event_counts};
pub use requests::{
    BUCKET, BUCKET_ID, Change, EPHEMERAL_BUCKET, Gateway, GatewaySlot, WriteRequest,
};
pub use targets::{TargetCondition, Targets};
pub use versions::{FEED_BUCKET, FEED_BUCKET_ID, VersionedAction, VersionedRequest};
