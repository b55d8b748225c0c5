//! Classifies RocksDB's errors, for every path: a full disk is waited for, and a damaged or
//! unreadable file is a [`CorruptionError`]. The C API reports an error only as text.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use groupstore_runtime::warn_rate_limited;

use super::read_space;
use crate::CorruptionError;
use crate::store::SpaceLevel;

const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// RocksDB attempts to resume every 5 s.
const RESUME_TIMEOUT: Duration = Duration::from_secs(20);
const READ_OPERATIONS: [&str; 4] =
    ["While pread", "While reading", "for random read", "for sequentially reading"];
/// `EIO`, `ENODATA`, `EBADMSG` and `EUCLEAN`. The last entry is musl's text for `EIO`.
const DEVICE_CAUSES: [&str; 5] = [
    "Input/output error",
    "No data available",
    "Bad message",
    "Structure needs cleaning",
    "I/O error",
];

pub fn convert_error(error: rocksdb::Error) -> io::Error {
    match error.kind() {
        rocksdb::ErrorKind::Incomplete => io::ErrorKind::WouldBlock.into(),
        _ => classify_message(error.into_string()),
    }
}

pub fn is_device_error(message: &str) -> bool {
    DEVICE_CAUSES.iter().any(|cause| message.contains(cause))
}

pub fn classify_message(message: String) -> io::Error {
    let contains_any = |patterns: &[&str]| patterns.iter().any(|text| message.contains(text));
    if message.starts_with("Corruption")
        || contains_any(&READ_OPERATIONS)
            && (is_device_error(&message) || message.contains("No such file or directory"))
    {
        CorruptionError(message).into()
    } else if message.contains("No space left") {
        io::Error::new(io::ErrorKind::StorageFull, message)
    } else {
        io::Error::other(message)
    }
}

/// RocksDB refuses writes after `ENOSPC`, and resumes by itself once there is space. If it has not
/// after `RESUME_TIMEOUT` with free space in `directory`, this fails with
/// [`io::ErrorKind::StorageFull`], and the store must be opened again.
pub fn retry_while_full<T>(
    directory: &Path,
    operation: impl Fn() -> Result<T, rocksdb::Error>,
) -> io::Result<T> {
    let mut has_space_since = None;
    loop {
        let error = match operation().map_err(convert_error) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => error,
            result => return result,
        };
        let space = read_space(directory)?;
        if SpaceLevel::from_space(space.total_bytes, space.available_bytes) >= SpaceLevel::Critical
        {
            has_space_since = None;
        } else if has_space_since.get_or_insert_with(Instant::now).elapsed() >= RESUME_TIMEOUT {
            return Err(error);
        }
        warn_rate_limited!("the index store waits for free disk space");
        std::thread::sleep(FULL_DISK_RETRY_INTERVAL);
    }
}
