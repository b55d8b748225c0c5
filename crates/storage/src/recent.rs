//! The most recently synced data fragments of one disk.
//!
//! A direct write leaves nothing in the page cache, and an upload is often read back at once
//! (`journal/direct-io.md`). An entry is the buffer that its record was received in and written from.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use groupstore_commit_log::compute_buffer_size;
use groupstore_types::{GroupId, Location};
use tokio::time::Instant;

use crate::Fragment;
use crate::protocol::ReadFragment;

/// Covers a read that starts one second after the upload was acknowledged.
const ENTRY_LIFETIME: Duration = Duration::from_millis(1200);

struct Entry {
    fragment: ReadFragment,
    payload: Bytes,
    payload_crc: u32,
    expires_at: Instant,
}

impl Entry {
    fn count_bytes(&self) -> usize {
        // The allocator rounds a size up by an eighth on average, and a head has up to about 1 KiB.
        compute_buffer_size(self.payload.len()) / 8 * 9 + 1024
    }
}

pub struct RecentFragments {
    /// Ascending, because appends complete in this order. Apart from the entries, so that a search
    /// touches few cache lines.
    positions: VecDeque<(GroupId, u64)>,
    entries: VecDeque<Entry>,
    byte_count: usize,
    max_bytes: usize,
}

impl RecentFragments {
    pub fn new(max_bytes: usize) -> Self {
        Self { positions: VecDeque::new(), entries: VecDeque::new(), byte_count: 0, max_bytes }
    }

    pub fn insert_fragment(&mut self, fragment: ReadFragment, payload: Bytes, payload_crc: u32) {
        let now = Instant::now();
        let position = (fragment.location.group_id, fragment.location.offset);
        let previous = self.positions.back();
        assert!(previous < Some(&position), "position={position:?} is not after {previous:?}");
        self.positions.push_back(position);
        let entry = Entry { fragment, payload, payload_crc, expires_at: now + ENTRY_LIFETIME };
        self.byte_count += entry.count_bytes();
        self.entries.push_back(entry);
        self.evict_entries(now);
    }

    pub fn evict_entries(&mut self, now: Instant) {
        while let Some(evicted) = self
            .entries
            .pop_front_if(|oldest| self.byte_count > self.max_bytes || oldest.expires_at <= now)
        {
            self.positions.pop_front();
            self.byte_count -= evicted.count_bytes();
        }
    }

    pub fn find_fragment(&self, fragment: &ReadFragment) -> Option<Fragment> {
        let Location { group_id, offset, .. } = fragment.location;
        let index = self.positions.binary_search(&(group_id, offset));
        let entry = &self.entries[index.ok()?];
        (entry.fragment == ReadFragment { range: None, ..*fragment }).then(|| Fragment {
            payload: entry.payload.slice(fragment.get_payload_range()),
            payload_crc: entry.payload_crc,
        })
    }
}
