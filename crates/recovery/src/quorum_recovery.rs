//! Returns each group that has lost its quorum to service, from its newest source: the most
//! advanced survivor, or the archive.
//!
//! Invariants:
//!
//! 1. A recovery starts a new archive, so the old one is compared and copied before any change.
//!    A group whose archive cannot be read stays as it is.
//! 2. The controller has applied [`Command::Recover`] before it, or a recovered shard, accepts a request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use groupstore_archive::{Archive, ArchivedGroup};
use groupstore_commit_log::Disk;
use groupstore_consensus::RaftGroupId;
use groupstore_consensus::protocol::GetEntryTerm;
use groupstore_consensus::recovery::{
    RaftGroupExport, RaftGroupImport, TERM_MARGIN, force_membership,
};
use groupstore_controller::archive_links::ShardSource;
use groupstore_controller::protocol::{Command, DirectoryRegistration};
use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, ClusterMap, compute_range_number};
use groupstore_rpc::Client;
use groupstore_types::codec;

use crate::archive::{GroupCopy, copy_opened_group, read_archived_controller};
use crate::backup::ProgressCallback;
use crate::controller_rows::ControllerRows;
use crate::links::{RECOVERY_ID_QUERY, fetch_recovery_id, record_link};
use crate::quorum::list_storage_addresses;
use crate::restore::import_pages;
use crate::{Error, LostQuorum, MAX_CONCURRENT_GROUPS, Survivors, compute_deadline};

const RECOVER_COMMAND: Command = Command::Recover { id_floor: 0, index_nodes: None };

pub struct QuorumRecovery {
    survivors: Survivors,
    /// Holds `copies`.
    disk: Arc<dyn Disk>,
    /// Ordered by group ID, so the controller comes first.
    pub quorums: Vec<LostQuorum>,
    /// The verified archives that are newer than every survivor of their group.
    pub copies: BTreeMap<RaftGroupId, GroupCopy>,
    /// The shards that were removed from `quorums`, because their archive cannot be read.
    pub skipped_shards: Vec<(RaftGroupId, Error)>,
    /// The storage nodes that did not answer.
    pub missing_node_names: Vec<String>,
}

/// The archive, and the newest known state of the controller.
struct Discovery {
    archive: Archive,
    map: ClusterMap,
    /// See [`is_archive_newer`].
    range_number: u64,
}

/// A restore starts every log anew, and selects a higher range of IDs. Until a group's next snapshot,
/// its archive is from a lower range than the survivors' `range_number`, and is older at any index.
fn is_archive_newer(group: &ArchivedGroup, quorum: &LostQuorum, range_number: u64) -> bool {
    let is_ahead = is_archive_ahead(group.get_term(), group.get_last_index(), quorum);
    (compute_range_number(group.get_recovery_id()), is_ahead || group.is_rolled_back())
        > (range_number, false)
}

/// `writer_term` is that of the last leader that archived a change, who may have archived only a part
/// of the earlier terms. Within one history, the survivor has every entry up to its commit index.
fn is_archive_ahead(writer_term: u64, last_index: u64, quorum: &LostQuorum) -> bool {
    let (last_term, _) = quorum.last_entry;
    let is_contained =
        last_index <= quorum.commit_index && writer_term < last_term + TERM_MARGIN / 2;
    (writer_term, last_index) > quorum.last_entry && !is_contained
}

/// Returns `quorum` with the highest commit index that is known. The survivor's own is behind, but the
/// archive has only committed entries, and two logs with the same term at an index are equal up to it.
async fn confirm_commit_index(
    client: &Client,
    group: &ArchivedGroup,
    quorum: &LostQuorum,
    range_number: u64,
) -> Result<LostQuorum, Error> {
    let mut quorum = quorum.clone();
    let request = GetEntryTerm { group_id: quorum.group_id, index: group.get_last_index() };
    if let Some(term) = group.get_last_entry_term()
        && request.index > quorum.commit_index
        && compute_range_number(group.get_recovery_id()) == range_number
        && client.call(&quorum.source.address, &request, compute_deadline()).await? == Some(term)
    {
        quorum.commit_index = request.index;
    }
    Ok(quorum)
}

impl QuorumRecovery {
    /// Continues every group from its survivors, unless [`Self::compare_archive`] is called.
    /// `disk` must be empty.
    pub fn new(survivors: Survivors, disk: Arc<dyn Disk>) -> Self {
        Self {
            quorums: survivors.list_lost_quorums(),
            survivors,
            disk,
            copies: BTreeMap::new(),
            skipped_shards: Vec::new(),
            missing_node_names: Vec::new(),
        }
    }

    fn rpc_client(&self) -> &Client {
        self.survivors.controller.rpc_client()
    }

    fn find_controller_quorum(&self) -> Option<&LostQuorum> {
        self.quorums.first().filter(|quorum| quorum.group_id == CONTROLLER_RAFT_GROUP_ID)
    }

    /// Copies the archive of each group whose survivors are older, and changes nothing in the
    /// cluster. With `mirror_address`, reads the mirror of that index node.
    pub async fn compare_archive(
        &mut self,
        mirror_address: Option<&str>,
        report_progress: ProgressCallback<'_>,
    ) -> Result<(), Error> {
        let Discovery { archive, map, mut range_number } =
            self.discover_archive(mirror_address).await?;
        self.missing_node_names = archive.list_missing_nodes(&map)?;
        let (client, disk) = (self.survivors.controller.rpc_client(), &*self.disk);
        let copy_if_newer = async |quorum: &mut LostQuorum, range_number| {
            let group = archive.open_group(quorum.group_id).await?;
            *quorum = confirm_commit_index(client, &group, quorum, range_number).await?;
            if !is_archive_newer(&group, quorum, range_number) {
                return Ok(None);
            }
            copy_opened_group(group, quorum.group_id, disk, report_progress).await.map(Some)
        };
        let mut copies = Vec::new();
        let mut shards = self.quorums.iter_mut().peekable();
        if let Some(quorum) = shards.next_if(|quorum| quorum.group_id == CONTROLLER_RAFT_GROUP_ID)
            && let Some(copy) = copy_if_newer(quorum, range_number).await?
        {
            range_number = range_number.max(compute_range_number(copy.recovery_id));
            copies.push(copy);
        }
        let results = stream::iter(shards)
            .map(async |quorum| (quorum.group_id, copy_if_newer(quorum, range_number).await));
        for (group_id, result) in results.buffered(MAX_CONCURRENT_GROUPS).collect::<Vec<_>>().await
        {
            match result {
                Ok(copy) => copies.extend(copy),
                Err(error @ Error::Archive(_)) => self.skipped_shards.push((group_id, error)),
                Err(error) => return Err(error),
            }
        }
        self.copies = copies.into_iter().map(|copy| (copy.group_id, copy)).collect();
        let skipped_ids = BTreeSet::from_iter(self.skipped_shards.iter().map(|(id, _)| *id));
        self.quorums.retain(|quorum| !skipped_ids.contains(&quorum.group_id));
        Ok(())
    }

    async fn export_controller(&self, quorum: &LostQuorum) -> Result<ControllerRows, Error> {
        let mut export =
            RaftGroupExport::start_at_replica(self.rpc_client(), quorum.group_id, &quorum.source)
                .await?;
        ControllerRows::load(async || Ok(export.read_rows().await?)).await
    }

    async fn discover_archive(&self, mirror_address: Option<&str>) -> Result<Discovery, Error> {
        let client = self.rpc_client();
        let Some(quorum) = self.find_controller_quorum() else {
            let controller = &self.survivors.controller;
            let map = controller.fetch_map(compute_deadline()).await?;
            let recovery_id = fetch_recovery_id(controller).await?;
            let archive =
                Archive::discover(client, &list_storage_addresses(&map), mirror_address).await?;
            return Ok(Discovery { archive, map, range_number: compute_range_number(recovery_id) });
        };
        let rows = self.export_controller(quorum).await?;
        let DirectoryRegistration { recovery_id, .. } = rows.run_query(RECOVERY_ID_QUERY)?;
        let range_number = compute_range_number(recovery_id);
        let map = rows.query_map()?;
        let is_newer = async |group: &ArchivedGroup| {
            let quorum = confirm_commit_index(client, group, quorum, range_number).await?;
            Ok(is_archive_newer(group, &quorum, range_number))
        };
        let (archive, rows) = read_archived_controller(
            client,
            list_storage_addresses(&map),
            mirror_address,
            is_newer,
        )
        .await?;
        Ok(Discovery { archive, map: rows.map_or(Ok(map), |rows| rows.query_map())?, range_number })
    }

    /// Makes the survivors of each of `quorums` its only voters. After an interruption, the groups
    /// that were not recovered still lack a quorum, and still have their archive.
    pub async fn recover_quorums(
        &self,
        report_progress: ProgressCallback<'_>,
    ) -> Result<(), Error> {
        let controller = &self.survivors.controller;
        let previous_id = match self.find_controller_quorum() {
            Some(quorum) => self.recover_controller(quorum).await?,
            None => {
                let previous_id = fetch_recovery_id(controller).await?;
                controller.run_command::<ClusterMap>(&RECOVER_COMMAND, compute_deadline()).await?;
                previous_id
            }
        };
        let map = controller.fetch_map(compute_deadline()).await?;
        let shards =
            self.quorums.iter().filter(|quorum| quorum.group_id != CONTROLLER_RAFT_GROUP_ID);
        let mut imports = BTreeMap::new();
        let mut sources = BTreeMap::new();
        for quorum in shards.clone() {
            let (term, index) = quorum.last_entry;
            let mut source =
                ShardSource::Survivor { term, index, commit_index: quorum.commit_index };
            if let Some(copy) = self.copies.get(&quorum.group_id) {
                let import = self.start_replacement(quorum, copy).await?;
                source = copy.describe_source(import.get_start_index());
                imports.insert(quorum.group_id, (copy, import));
            }
            sources.insert(quorum.group_id, source);
        }
        record_link(controller, previous_id, sources).await?;
        for quorum in shards {
            let group_id = quorum.group_id;
            if let Some((copy, import)) = imports.remove(&group_id) {
                import_pages(&*self.disk, group_id, &copy.manifest, import, report_progress)
                    .await?;
            } else {
                force_membership(self.rpc_client(), group_id, &quorum.list_new_voters(), None)
                    .await?;
            }
        }

        let missing = self.survivors.list_groups_without_voter(&map);
        if missing.is_empty() {
            return Ok(());
        }
        Err(Error::NoSurvivor(
            Vec::from_iter(missing.into_iter().map(RaftGroupId::describe)).join(", "),
        ))
    }

    /// Returns the ID of the recovery before this one.
    async fn recover_controller(&self, quorum: &LostQuorum) -> Result<Option<u64>, Error> {
        let voters = quorum.list_new_voters();
        let Some(copy) = self.copies.get(&quorum.group_id) else {
            let DirectoryRegistration { recovery_id, .. } =
                self.export_controller(quorum).await?.run_query(RECOVERY_ID_QUERY)?;
            let command = Some(codec::encode(&RECOVER_COMMAND));
            force_membership(self.rpc_client(), quorum.group_id, &voters, command).await?;
            return Ok(recovery_id);
        };
        let rows = ControllerRows::read_pages(&*self.disk, &copy.manifest).await?;
        let DirectoryRegistration { recovery_id, .. } = rows.run_query(RECOVERY_ID_QUERY)?;
        let map: ClusterMap =
            rows.apply_command(&RECOVER_COMMAND, copy.manifest.elapsed_ms, copy.archived_unix_ms)?;
        // Such a node exits once the controller answers, and the group would lose its quorum again.
        if let Some(peer) = voters.iter().find(|peer| !map.nodes.contains_key(&peer.node_id)) {
            return Err(Error::RemovedSurvivor(peer.address.clone()));
        }
        rows.import_rows(self.start_replacement(quorum, copy).await?, copy.manifest.elapsed_ms)
            .await?;
        Ok(recovery_id)
    }

    async fn start_replacement(
        &self,
        quorum: &LostQuorum,
        copy: &GroupCopy,
    ) -> Result<RaftGroupImport, Error> {
        let (client, voters) = (self.rpc_client().clone(), quorum.list_new_voters());
        let (term, index) = (copy.term, copy.last_index);
        Ok(RaftGroupImport::start_replacement(client, quorum.group_id, &voters, term, index)
            .await?)
    }
}
