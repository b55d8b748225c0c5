//! The encoding of a [`Chunk`], which reads the chunks of every format in place.
//!
//! | Format | Fields |
//! |---|---|
//! | 1 and 2 | length, which is never 0; layout; locations |
//! | 3 | 0; optional seal; then the fields above |

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Chunk;

const FORMAT_3_MARKER: u32 = 0;
const MAX_FIELD_COUNT: usize = 5;

impl Serialize for Chunk {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { length, layout, locations, seal } = self;
        (FORMAT_3_MARKER, seal, length, layout, locations).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Chunk {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_FIELD_COUNT, ChunkVisitor)
    }
}

struct ChunkVisitor;

impl<'de> Visitor<'de> for ChunkVisitor {
    type Value = Chunk;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a chunk")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Chunk, A::Error> {
        let fields = &mut fields;
        let mut seal = None;
        let mut length = read_field(fields)?;
        if length == FORMAT_3_MARKER {
            seal = read_field(fields)?;
            length = read_field(fields)?;
        }
        Ok(Chunk { length, layout: read_field(fields)?, locations: read_field(fields)?, seal })
    }
}

fn read_field<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a chunk lacks a field"))
}

#[cfg(test)]
mod tests {
    use crate::{Chunk, DiskId, GroupId, Layout, Location, codec};

    #[test]
    fn a_chunk_of_format_2_decodes_without_a_seal() {
        let location = Location {
            disk_id: DiskId(5),
            group_id: GroupId { incarnation: 1, sequence: 6 },
            offset: 7,
        };
        let layout = Layout { data_count: 1, parity_count: 0 };
        let expected = Chunk { length: 9, layout, locations: [location][..].into(), seal: None };
        assert_eq!(codec::decode::<Chunk>(&[9, 1, 0, 1, 5, 1, 6, 7]).unwrap(), expected);
        assert_eq!(codec::decode::<Chunk>(&codec::encode(&expected)).unwrap(), expected);
    }
}
