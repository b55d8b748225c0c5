//! All contact with the production APIs: each role's wiring, client requests and operator commands.

mod nodes;
mod operator;
mod requests;

pub use nodes::{Node, needs_empty_directory};
pub use operator::{Operator, list_event_counts};
pub use requests::{Change, EPHEMERAL_BUCKET, Gateway, GatewaySlot, WriteRequest};
