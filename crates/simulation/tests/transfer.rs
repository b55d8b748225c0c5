//! A gateway's admission and transfers on a simulated cluster, in simulated time.

#[allow(dead_code, reason = "the maintenance tests use the rest")]
#[path = "maintenance/harness.rs"]
mod harness;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use groupstore_index::protocol::{Command, Mutation};
use groupstore_index::rows::{Attributes, BlobExtent, BodyDigest, Content, ETag, ObjectValue};
use groupstore_object_store::{
    AdmissionRequest, BodySource, ByteStream, DownloadRequest, ErrorClass, GatewayError,
    ObjectStore, RequestClass, RequestContext, RequestSize, StoreOptions, WriteRequest,
};
use groupstore_simulation::disk::DiskCondition;
use groupstore_types::{BlobId, BucketId, ChunkOwner, DiskId, ObjectKey, RequestId};
use harness::{Body, Cluster, create_options, start_deadline};
use md5::{Digest, Md5};
use tokio::time::{Instant, sleep};

const NODE_COUNT: usize = 6;
const CHUNK_LENGTH: usize = 20_000;

struct Gateway {
    cluster: Cluster,
    store: Arc<ObjectStore>,
    first_disk_id: DiskId,
    second_disk_id: DiskId,
}

fn create_object(key: &str) -> ObjectKey {
    ObjectKey { bucket_id: BucketId(1), key: key.into() }
}

async fn admit_request(
    context: &RequestContext,
    store: &ObjectStore,
    class: RequestClass,
    key: &str,
) -> Result<(), GatewayError> {
    let request = AdmissionRequest {
        class,
        access_key: "",
        object_key: Some(key),
        is_retry: false,
        size: RequestSize::Unit,
    };
    store.admit_request(context, request).await
}

async fn put_object(store: &ObjectStore, key: &str, body: Bytes) -> Result<(), GatewayError> {
    let context = &RequestContext::start_now();
    admit_request(context, store, RequestClass::Upload, key).await?;
    let request_id = RequestId(store.environment().generate_bytes());
    let request = WriteRequest::new(create_object(key), request_id);
    let source = BodySource::from_bytes(body);
    store
        .put_object(context, request, Attributes::default(), source, |_| async { Ok(()) })
        .await
        .map(drop)
}

async fn open_download(store: &Arc<ObjectStore>, key: &str) -> Result<ByteStream, GatewayError> {
    let context = &RequestContext::start_now();
    admit_request(context, store, RequestClass::Read, key).await?;
    let value = store.get_row(context, &create_object(key)).await?.value;
    let range = 0..value.digest.size;
    store.open_download(context, DownloadRequest::new(create_object(key), value, range)).await
}

async fn read_to_end(stream: ByteStream) -> Result<Vec<u8>, GatewayError> {
    Ok(stream.try_collect::<Vec<_>>().await?.concat())
}

impl Gateway {
    fn start(body_memory_bytes: usize) -> Self {
        let cluster = Cluster::start(0, NODE_COUNT, 4, create_options());
        let controller = &cluster.controller;
        let map = cluster.fetch_map();
        let chunk_length = CHUNK_LENGTH as u32;
        let options = StoreOptions { body_memory_bytes, chunk_length, ..StoreOptions::default() };
        let start =
            async { ObjectStore::start(controller, controller.watch_map(map), options, |_| {}) };
        Self {
            store: cluster.hosts.run(start),
            first_disk_id: cluster.find_disk_id(0),
            second_disk_id: cluster.find_disk_id(1),
            cluster,
        }
    }

    fn generate_bytes(&self, length: usize) -> Bytes {
        let mut bytes = vec![0; length];
        self.store.environment().system.fill_random(&mut bytes);
        bytes.into()
    }

    fn set_disk_conditions(&self, create_condition: impl Fn() -> DiskCondition) {
        self.cluster.hosts.disks.iter().for_each(|disk| disk.set_condition(create_condition()));
    }

    /// Starts a PUT and a GET of `existing` at each `interval`. Asserts that each succeeds or is
    /// refused within 2 s, and returns the number of refusals.
    fn run_load(&self, count: u32, interval: Duration) -> usize {
        let run_request = |index: u32| {
            let store = self.store.clone();
            tokio::spawn(async move {
                sleep(interval * (index / 2)).await;
                let start = Instant::now();
                let result = match index % 2 {
                    0 => put_object(&store, &index.to_string(), vec![1; 100].into()).await,
                    _ => open_download(&store, "existing").await.map(drop),
                };
                assert!(start.elapsed() < Duration::from_secs(2), "{:?}", start.elapsed());
                let class = result.err().map(|error| error.classify());
                assert!(matches!(class, None | Some(ErrorClass::Refused(_))), "{class:?}");
                class.is_some()
            })
        };
        let results =
            self.cluster.hosts.run(async { join_all((0..2 * count).map(run_request)).await });
        results.into_iter().map(Result::unwrap).filter(|is_refused| *is_refused).count()
    }

    /// Stores `parts` as format 2 did: without seals, and with one unit per chunk. Each chunk has a
    /// data fragment on the first node and any on the second, so it needs all its parity without them.
    async fn put_unsealed_object(&self, key: &str, parts: &[Bytes], etag: ETag) {
        let object = create_object(key);
        let mut extents = Vec::new();
        let mut last_body = None;
        for part in parts {
            let blob_id = BlobId(self.store.environment().generate_bytes());
            for (chunk_index, bytes) in (0..).zip(part.chunks(CHUNK_LENGTH)) {
                let owner = ChunkOwner { object: object.clone(), blob_id, chunk_index };
                let chunk = loop {
                    let blobs = &self.cluster.blobs;
                    let data = bytes.to_vec().into();
                    let write = blobs.write_unsealed_chunk(&owner, data, start_deadline());
                    let chunk = write.await.unwrap();
                    let data_locations = &chunk.locations[..chunk.layout.data_count.into()];
                    if data_locations.iter().any(|location| location.disk_id == self.first_disk_id)
                        && chunk
                            .locations
                            .iter()
                            .any(|location| location.disk_id == self.second_disk_id)
                    {
                        break chunk;
                    }
                };
                let command = Command::AppendChunk { owner: owner.clone(), chunk: chunk.clone() };
                self.cluster.run_command(&object, command).await.unwrap();
                last_body = Some(Body { owner, chunk, bytes: Vec::new() });
            }
            let size = part.len() as u64;
            let chunk_length = CHUNK_LENGTH as u32;
            extents.push(BlobExtent { blob_id, size, chunk_length });
        }
        let size = extents.iter().map(|extent| extent.size).sum();
        let digest = BodyDigest { size, etag, checksum: None };
        let value = ObjectValue { digest, content: Content::Blobs(extents), ..Default::default() };
        let mutation = Mutation::Put(Box::new(value));
        self.cluster.mutate_object(&last_body.unwrap(), mutation).await.unwrap();
    }
}

#[test]
fn every_request_of_an_overload_is_answered_within_two_seconds_and_then_none_is_refused() {
    let slow_disks =
        || DiskCondition { extra_latency: Duration::from_millis(600), ..Default::default() };
    let stalled_disks = || DiskCondition { stalls_syncs: true, ..Default::default() };
    let conditions: [(&dyn Fn() -> DiskCondition, usize); 3] =
        [(&slow_disks, 1 << 30), (&stalled_disks, 1 << 30), (&slow_disks, 200_000)];
    for (create_condition, body_memory_bytes) in conditions {
        let gateway = Gateway::start(body_memory_bytes);
        let hosts = &gateway.cluster.hosts;
        let body = gateway.generate_bytes(1000);
        hosts.run(put_object(&gateway.store, "existing", body)).unwrap();
        gateway.set_disk_conditions(create_condition);
        assert!(gateway.run_load(6000, Duration::from_micros(500)) > 0);
        gateway.set_disk_conditions(DiskCondition::default);
        if !create_condition().stalls_syncs {
            hosts.advance_time(2000);
            assert_eq!(gateway.run_load(500, Duration::from_millis(2)), 0);
        }
    }
}

#[test]
fn running_download_outlasts_an_outage_of_the_storage_nodes() {
    let gateway = Gateway::start(1 << 20);
    let hosts = &gateway.cluster.hosts;
    let body = gateway.generate_bytes(5 * CHUNK_LENGTH);
    hosts.run(put_object(&gateway.store, "video", body.clone())).unwrap();
    let stream = hosts.run(open_download(&gateway.store, "video")).unwrap();
    (0..NODE_COUNT).for_each(|index| hosts.cut_power(index));
    let task = hosts.run(async { [tokio::spawn(read_to_end(stream))] });
    hosts.advance_time(5000);
    (0..NODE_COUNT).for_each(|index| hosts.start_node(index));
    assert!(hosts.run(join_all(task)).remove(0).unwrap().unwrap() == body);
}

#[test]
fn unsealed_object_that_needs_all_its_parity_is_verified_against_its_etag() {
    let gateway = Gateway::start(1 << 30);
    let hosts = &gateway.cluster.hosts;
    let parts = [3 * CHUNK_LENGTH + 5, CHUNK_LENGTH + 7].map(|size| gateway.generate_bytes(size));
    let part_md5s = parts.each_ref().map(|part| Md5::digest(part).0);
    let multipart_etag = ETag { md5: Md5::digest(part_md5s.as_flattened()).0, part_count: 2 };
    let plain_etag = ETag { md5: part_md5s[0], part_count: 0 };
    let objects = [("plain", &parts[..1], plain_etag), ("multipart", &parts[..], multipart_etag)];
    for (key, parts, etag) in objects {
        hosts.run(gateway.put_unsealed_object(key, parts, etag));
        // A wrong ETag is to the gateway what wrong parity is.
        let wrong_etag = ETag { md5: [0; 16], ..etag };
        hosts.run(gateway.put_unsealed_object(&format!("wrong {key}"), parts, wrong_etag));
    }
    // These have their first window from data fragments, so the check must read it again.
    let open_all = || {
        objects.map(|(key, ..)| {
            [key.into(), format!("wrong {key}")]
                .map(|key| hosts.run(open_download(&gateway.store, &key)).unwrap())
        })
    };
    let earlier_downloads = open_all();
    (0..2).for_each(|index| hosts.cut_power(index));
    for downloads in [earlier_downloads, open_all()] {
        for ((key, parts, _), [right, wrong]) in objects.into_iter().zip(downloads) {
            assert!(hosts.run(read_to_end(right)).unwrap() == parts.concat(), "{key}");
            let error = hosts.run(read_to_end(wrong)).err();
            assert_eq!(error.map(|error| error.classify()), Some(ErrorClass::DataLost), "{key}");
        }
    }
}
