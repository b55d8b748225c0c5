//! New code imports these names from the crate's root.

pub use crate::{ObjectStore, StoreOptions, get_deadline, share_timeout};
