//! The consumers of the change feed: notifications, replication and watching. It has no HTTP, so
//! the simulation runs it.
//!
//! The controller holds the [`FeedSettings`], and each shard holds a cursor for each
//! [`Subscription`]. Every gateway runs a [`FeedWorker`], which consumes its share of the shards and
//! reaches targets through a [`Connector`].

mod compare;
mod consumer;
mod dead_letters;
mod erasure;
mod event;
mod limiter;
mod notifier;
mod progress;
mod replication;
mod settings;
mod stop;
mod subscriptions;
mod target;
mod transfer_window;
mod watch;
mod worker;

pub use compare::{Comparison, Difference, DifferenceKind, compare_buckets, retry_request};
pub use dead_letters::DeadLetterReader;
pub use erasure::{
    FeedHeads, compute_removal_digest, create_erased_copy_query, create_erasure_query,
};
pub use event::{
    Event, EventFilter, format_erasure_document, format_event_document, format_gap_document,
    is_event_name,
};
pub use groupstore_index::feed::{ChangeKind, ConsumerId, DeadLetter, Sequence};
pub use progress::{SubscriptionStatus, fetch_statuses};
pub use settings::*;
pub use subscriptions::{SubscriptionError, Subscriptions};
pub use target::*;
pub use watch::{LISTENER_SLOTS, WatchCursor, WatchItem, Watcher};
pub use worker::FeedWorker;
