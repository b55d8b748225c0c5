//! Answers queries from a snapshot of one shard.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{Chunk, codec};

use crate::keys::{encode_chunk_key, encode_object_key};
use crate::listing::list_shard;
use crate::protocol::Query;
use crate::rows::ObjectRow;

pub fn run_query(reader: &Reader, query: Query) -> io::Result<Vec<u8>> {
    Ok(match query {
        Query::GetObject(object) => {
            codec::encode(&reader.get::<ObjectRow>(&encode_object_key(&object))?)
        }
        Query::GetChunks { blob_id, chunk_indexes } => {
            let mut chunks = Vec::<Chunk>::new();
            let start = encode_chunk_key(blob_id, chunk_indexes.start);
            reader.scan(
                &start,
                &encode_chunk_key(blob_id, chunk_indexes.end),
                &mut |_, value| {
                    chunks.push(codec::decode(value)?);
                    Ok(ScanStep::Next)
                },
            )?;
            codec::encode(&chunks)
        }
        Query::List(query) => codec::encode(&list_shard(reader, &query)?),
    })
}
