//! The most recently synced fragments of one disk.
//!
//! A direct write leaves nothing in the page cache, and an upload is often read back at once
//! (`journal/direct-io.md`). Entries share the buffers that they were received in.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::protocol::ReadFragment;

const ENTRY_LIFETIME: Duration = Duration::from_secs(1);
/// Covers an entry and its share of the frame headers.
const ENTRY_OVERHEAD_BYTES: usize = 1024;

struct Entry {
    fragment: ReadFragment,
    payload: Bytes,
    payload_crc: u32,
    expires_at: Instant,
}

pub struct RecentFragments {
    /// Ordered by location, which is the order in which appends complete.
    entries: VecDeque<Entry>,
    byte_count: usize,
    max_bytes: usize,
}

impl RecentFragments {
    pub fn new(max_bytes: usize) -> Self {
        Self { entries: VecDeque::new(), byte_count: 0, max_bytes }
    }

    pub fn insert_fragment(&mut self, fragment: ReadFragment, payload: Bytes, payload_crc: u32) {
        let now = Instant::now();
        self.byte_count += payload.len() + ENTRY_OVERHEAD_BYTES;
        self.entries.push_back(Entry {
            fragment,
            payload,
            payload_crc,
            expires_at: now + ENTRY_LIFETIME,
        });
        while let Some(evicted) = self
            .entries
            .pop_front_if(|oldest| self.byte_count > self.max_bytes || oldest.expires_at <= now)
        {
            self.byte_count -= evicted.payload.len() + ENTRY_OVERHEAD_BYTES;
        }
    }

    /// Returns the payload's CRC and the payload.
    pub fn find_fragment(&self, fragment: &ReadFragment) -> Option<(u32, Bytes)> {
        let index =
            self.entries.binary_search_by_key(&fragment.location, |entry| entry.fragment.location);
        let entry = &self.entries[index.ok()?];
        let is_valid = entry.fragment == ReadFragment { range: None, ..*fragment }
            && Instant::now() < entry.expires_at;
        is_valid.then(|| (entry.payload_crc, entry.payload.slice(fragment.get_payload_range())))
    }
}
