//! What the load generators share.

use std::time::Duration;

use groupstore_index::protocol::{Command, Mutation};
use groupstore_index::rows::{Content, ObjectValue, RequestIdentity};
use groupstore_types::{BlobId, Chunk, DiskId, Layout, Location, ObjectKey, RequestId};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub fn generate_request() -> RequestIdentity {
    RequestIdentity::new(RequestId(rand::random()), rand::random(), false)
}

/// The command inserts the row of a 4+2 photo.
pub fn generate_put(object: ObjectKey, request: RequestIdentity) -> Command {
    let create_location = |disk| Location {
        disk_id: DiskId(disk),
        group_id: 1.into(),
        offset: rand::random_range(0..1 << 30),
    };
    let layout = Layout { data_count: 4, parity_count: 2 };
    let chunk = Chunk {
        length: 200 << 10,
        layout,
        locations: (0..6).map(create_location).collect(),
        seal: None,
    };
    let content = Content::Inline { blob_id: BlobId(rand::random()), chunk };
    let mut value = ObjectValue { content, ..ObjectValue::default() };
    value.digest.etag.md5 = rand::random();
    let mutation = Mutation::Put(Box::new(value));
    Command::Mutate { object, request, conditions: Vec::new(), mutation }
}

pub fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}
