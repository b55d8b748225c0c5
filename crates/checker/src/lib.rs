//! Records what S3 clients send and receive, and checks that history against the promises.
//!
//! Invariant: a violation is reported only if no correct store could have produced the history.

mod check;
mod command;
pub mod history;
mod linearizability;
mod recorder;
mod report;
pub mod versions;

pub use check::{Rules, check_history};
pub use command::{CheckOptions, run_check};
pub use report::{Report, Violation, ViolationKind};
