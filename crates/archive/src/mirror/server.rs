//! Serves the mirror to a restore, which therefore needs neither its location nor its credentials,
//! and checks that all index nodes have the same one.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use groupstore_consensus::RaftGroupId;
use groupstore_controller::{ControllerClient, Role};
use groupstore_rpc::{Request, Router};
use groupstore_runtime::Environment;
use groupstore_runtime::problems::{clear_problem, raise_problem};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Mirror;
use super::contents::{GroupContents, RecoveryPoint};
use crate::protocol::{
    FileError, GetStartId, ListMirror, MirrorListing, ReadFile, add_read_handler,
};

const MAX_CONCURRENT_READS: usize = 16;
/// The interval doubles from the minimum while the nodes agree and none restarts.
const MIN_COMPARISON_INTERVAL: Duration = Duration::from_secs(5);
const MAX_COMPARISON_INTERVAL: Duration = Duration::from_secs(300);
const PROBLEM_NAME: &str = "index_archive_mirror_differs";

struct MirrorServer {
    mirror: Option<Arc<Mirror>>,
    /// The latest listing of each group, in which its reads find their parts.
    listings: Mutex<BTreeMap<RaftGroupId, GroupContents>>,
}

impl MirrorServer {
    fn get_mirror(&self) -> io::Result<&Mirror> {
        self.mirror.as_deref().ok_or_else(|| io::Error::other("it has no archive_mirror"))
    }

    async fn list_group(&self, group_id: RaftGroupId) -> io::Result<Option<MirrorListing>> {
        let mirror = self.get_mirror()?;
        let contents = mirror.list_group(group_id).await;
        let contents =
            contents.map_err(|error| io::Error::other(mirror.describe_failure(error)))?;
        let lengths =
            BTreeMap::from_iter(contents.list_restorable_files().into_iter().map(|file| {
                let length = contents.list_parts(&file).last().map_or(0, |part| part.end_offset);
                (file, length)
            }));
        let point = contents.find_recovery_point();
        self.listings.lock().insert(group_id, contents);
        Ok(point.map(|point| MirrorListing { point, lengths }))
    }

    async fn read_file(
        &self,
        ReadFile { name, offset, length, .. }: ReadFile,
    ) -> io::Result<Bytes> {
        let mirror = self.get_mirror()?;
        let file = &name.file;
        let parts =
            self.listings.lock().get(&file.group_id).map(|contents| contents.list_parts(file));
        let mut reads = Vec::new();
        let mut next_offset = offset;
        for part in parts.ok_or_else(|| io::Error::other("it has restarted since the listing"))? {
            let range = next_offset..part.end_offset.min(offset + u64::from(length));
            if !range.is_empty() {
                next_offset = range.end;
                reads.push(mirror.read_part(file, part, range));
            }
        }
        let blocks: Vec<Bytes> =
            stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_collect().await?;
        Ok(blocks.concat().into())
    }
}

pub fn add_mirror_handlers(
    router: &mut Router,
    mirror: Option<Arc<Mirror>>,
    environment: &Environment,
) {
    let server = Arc::new(MirrorServer { mirror, listings: Mutex::default() });
    let start_id = environment.generate_bytes();
    router.add_async_handler(&server, move |_, _: Request<GetStartId>| async move { start_id });
    router.add_async_handler(&server, |server, request: Request<ListMirror>| async move {
        server.list_group(request.message.group_id).await.map_err(FileError::from)
    });
    add_read_handler(
        router,
        server,
        |server, request| async move { server.read_file(request).await },
    );
}

/// Reports the index nodes that do not see this node's mirror. Their groups would be missing from
/// it, and their erasures would not reach it. Never returns.
pub async fn compare_mirrors(
    controller: ControllerClient,
    mirror: Arc<Mirror>,
    find_led_group: impl Fn() -> Option<RaftGroupId>,
) {
    let mut interval = MIN_COMPARISON_INTERVAL;
    let mut compare_at = Instant::now();
    let mut compared_start_ids = Vec::new();
    loop {
        sleep(MIN_COMPARISON_INTERVAL).await;
        let start_ids = fetch_start_ids(&controller).await;
        if start_ids != compared_start_ids {
            interval = MIN_COMPARISON_INTERVAL;
        } else if Instant::now() < compare_at {
            continue;
        }
        let mut node_names = Vec::new();
        if let Some(group_id) = find_led_group()
            && let Ok(contents) = mirror.list_group(group_id).await
            && let Some(point) = contents.find_recovery_point()
        {
            node_names = list_differing_nodes(&controller, &point).await;
            compared_start_ids = start_ids;
        }
        if node_names.is_empty() {
            compare_at = Instant::now() + interval;
            interval = MAX_COMPARISON_INTERVAL.min(2 * interval);
            clear_problem(PROBLEM_NAME, "");
        } else {
            compared_start_ids.clear();
            let description = format!(
                "{} cannot read its archive_mirror={}; all index nodes must share it",
                node_names.join(", "),
                mirror.location
            );
            raise_problem(PROBLEM_NAME, "", description);
        }
    }
}

/// Has `None` for an index node that does not answer.
async fn fetch_start_ids(controller: &ControllerClient) -> Vec<Option<[u8; 8]>> {
    let Some(map) = controller.get_cached_map() else { return Vec::new() };
    let deadline = Instant::now() + MIN_COMPARISON_INTERVAL;
    let nodes = Vec::from_iter(map.list_nodes(Role::Index).filter(|(_, node)| node.is_up));
    let calls = nodes.into_iter().map(|(_, node)| async move {
        controller.rpc_client().call(&node.address, &GetStartId, deadline).await.ok()
    });
    join_all(Vec::from_iter(calls)).await
}

/// Omits the nodes that do not answer.
async fn list_differing_nodes(controller: &ControllerClient, point: &RecoveryPoint) -> Vec<String> {
    let Some(map) = controller.get_cached_map() else { return Vec::new() };
    let request = &ListMirror { group_id: point.snapshot.group_id };
    let deadline = Instant::now() + MIN_COMPARISON_INTERVAL;
    let nodes =
        Vec::from_iter(map.list_nodes(Role::Index).map(|(_, node)| node).filter(|node| node.is_up));
    let calls = nodes.into_iter().map(|node| async move {
        let response = controller.rpc_client().call(&node.address, request, deadline).await.ok()?;
        let has_point = response.ok().flatten().is_some_and(|listing| listing.point >= *point);
        (!has_point).then(|| node.name.clone())
    });
    join_all(calls).await.into_iter().flatten().collect()
}
