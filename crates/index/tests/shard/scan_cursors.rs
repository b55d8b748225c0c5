//! The cursor of a repair scan, which a checkpoint stores.

use groupstore_index::maintenance::{ChunkPage, Query};
use groupstore_index::protocol::Mutation;

use crate::Shard;
use crate::versioned_shard::create_chunk_put;

fn scan_page(shard: &Shard, cursor: &[u8]) -> ChunkPage {
    shard.query_maintenance(Query::ScanChunks { cursor: cursor.into(), filter: None })
}

#[test]
fn refreshed_cursor_names_no_deleted_key_and_skips_no_chunk() {
    let mut shard = Shard::default();
    for number in 1..=300 {
        shard.mutate_key(&format!("photo-{number:03}"), create_chunk_put(number)).unwrap();
    }
    let page = scan_page(&shard, &[]);
    let mut cursor = page.next_cursor.unwrap();
    for number in page.chunks.len() + 1..=300 {
        let key = format!("photo-{number:03}");
        assert!(cursor.ends_with(key.as_bytes()), "key={key}");
        shard.mutate_key(&key, Mutation::Delete).unwrap();
        cursor = shard.query_maintenance(Query::RefreshCursor(cursor));
        assert!(!cursor.ends_with(key.as_bytes()), "key={key}");
        assert_eq!(scan_page(&shard, &cursor).chunks.len(), 300 - number);
    }
}
