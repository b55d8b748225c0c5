//! Starts each role as the `groupstore` command does, on simulated resources.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use groupstore_archive::Archiver;
use groupstore_blob::create_damage_handler;
use groupstore_commit_log::{read_state_file, write_state_file};
use groupstore_consensus::protocol::Peer;
use groupstore_consensus::{
    ConsensusNode, CorruptionError, NodeOptions, NodeResources, StorePasses,
};
use groupstore_controller::protocol::Rejection;
use groupstore_controller::{
    ControllerClient, ControllerError, ControllerService, NodeDescriptor, Role, ServiceOptions,
    add_space_handler, select_state_machine,
};
use groupstore_feed::FeedWorker;
use groupstore_maintenance::{MaintenanceError, MaintenanceOptions};
use groupstore_object_store::{Catalog, CleanupWorker, ObjectStore, StoreOptions};
use groupstore_rpc::{Client, Router};
use groupstore_storage::VolumeOptions;
use groupstore_storage_node::start_storage_node;
use groupstore_types::NodeId;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;

use super::{Gateway, GatewaySlot, Targets};
use crate::parameters::{DISK_TIMEOUT, ERASURE_PERIOD, Parameters};
use crate::world::Directory;

const IDENTITY_FILE_NAME: &str = "identity";

pub struct Node {
    pub name: String,
    pub client: Client,
    pub index_addresses: Vec<String>,
    pub directory: Directory,
    pub gateway: GatewaySlot,
    pub termination: Arc<SetOnce<()>>,
    pub targets: Targets,
    pub parameters: Parameters,
}

/// The operator replaces a disk on which a bad sector keeps a node from starting, once transient
/// errors cannot be the cause. An index node must handle one in its log by itself.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the disk")]
struct UnusableDisk;

/// Whether a node that exited with `error` must start again from an empty directory.
pub fn needs_empty_directory(error: &anyhow::Error, directory: &Directory) -> bool {
    let is_corrupt = |error: &io::Error| {
        CorruptionError::is_cause_of(error) || error.kind() == io::ErrorKind::InvalidData
    };
    let io_error = match error.downcast_ref() {
        Some(MaintenanceError::Io(error)) => Some(error),
        _ => error.downcast_ref::<io::Error>(),
    };
    let is_full_or_hung = io_error.is_some_and(|error| {
        matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::TimedOut)
    });
    error.downcast_ref().is_some_and(is_corrupt)
        || error.is::<UnusableDisk>()
            && !is_full_or_hung
            && matches!(error.downcast_ref(), None | Some(MaintenanceError::Io(_)))
            && directory.disk.count_broken_sectors() > 0
            && !directory.disk.has_transient_errors()
        || matches!(error.downcast_ref(), Some(Rejection::NodeRemoved(_)))
        || matches!(
            error.downcast_ref(),
            Some(MaintenanceError::Controller(ControllerError::Rejected(Rejection::NodeRemoved(
                _
            ))))
        )
}

impl Node {
    pub async fn run_role(self, role: Role) -> anyhow::Result<()> {
        let controller = ControllerClient::new(self.client.clone(), &self.index_addresses);
        let descriptor = NodeDescriptor::new(role, &self.name, &self.name);
        match role {
            Role::Index => self.run_index(controller, descriptor).await,
            Role::Storage => self.run_storage(controller, descriptor).await,
            Role::Gateway => self.run_gateway(controller, descriptor).await,
        }
    }

    fn generate_node_id(&self) -> NodeId {
        NodeId(self.client.environment().generate_in_range(1..1 << 48))
    }

    async fn load_node_id(&self) -> io::Result<NodeId> {
        let disk = &self.directory.disk;
        if let Some(node_id) = read_state_file(disk, IDENTITY_FILE_NAME).await? {
            return Ok(node_id);
        }
        let node_id = self.generate_node_id();
        tracing::info!(%node_id, "created an identity");
        write_state_file(disk, IDENTITY_FILE_NAME, &node_id).await.map(|()| node_id)
    }

    async fn start_server(&self, router: Router) -> io::Result<()> {
        let environment = self.client.environment().clone();
        let listener = environment.network.listen(&self.name).await?;
        tokio::spawn(router.serve(listener, environment, self.client.secret().clone()));
        Ok(())
    }

    async fn run_index(
        self,
        controller: ControllerClient,
        descriptor: NodeDescriptor,
    ) -> anyhow::Result<()> {
        let node_id = self.load_node_id().await.context(UnusableDisk)?;
        let resources = NodeResources {
            client: self.client.clone(),
            local: Peer { node_id, address: self.name.clone() },
            log_disk: Arc::new(self.directory.disk.clone()),
            store: self.directory.store.clone(),
            select_state_machine,
        };
        let options = NodeOptions {
            max_log_file_bytes: self.parameters.max_log_file_bytes,
            retained_log_file_count: self.parameters.retained_log_file_count,
            disk_timeout: DISK_TIMEOUT,
            pool_bytes: self.parameters.pool_bytes,
            max_change_log_bytes: self.parameters.pool_bytes / 2,
            records_log_times: true,
            max_unsent_bytes: self.parameters.max_unsent_bytes,
            ..NodeOptions::default()
        };
        let (consensus, failure) = ConsensusNode::start(resources, options).await?;
        let Parameters { down_timeout, repair_delay, .. } = self.parameters;
        let options = ServiceOptions { down_timeout, repair_delay, replace_delay: repair_delay };
        let mut router = Router::default();
        let store = self.directory.store.clone();
        let groups = controller.raft_group_client().clone();
        let archiver = Archiver::start(
            controller.clone(),
            consensus.clone(),
            store.clone(),
            None,
            &mut router,
        )?;
        let hooks = vec![archiver.create_pass_hook()];
        StorePasses::start(node_id, consensus.clone(), store, groups, hooks, &mut router)?;
        let service =
            ControllerService::new(controller, consensus.clone(), node_id, descriptor, options);
        consensus.add_handlers(&mut router);
        service.add_handlers(&mut router);
        add_space_handler(&mut router, Arc::new(self.directory.disk.clone()));
        self.start_server(router).await?;
        let shut_down = async {
            self.termination.wait().await;
            consensus.hand_off_leadership().await;
        };
        tokio::select! {
            biased;
            error = failure => Err(error?.into()),
            rejection = service.run() => Err(rejection.into()),
            () = shut_down => Ok(()),
        }
    }

    async fn run_storage(
        self,
        controller: ControllerClient,
        descriptor: NodeDescriptor,
    ) -> anyhow::Result<()> {
        let node_id = self.load_node_id().await.context(UnusableDisk)?;
        let Parameters { max_group_bytes, max_cached_bytes, grace_period, .. } = self.parameters;
        let volume_options = VolumeOptions {
            max_group_bytes,
            max_cached_bytes,
            io_timeout: DISK_TIMEOUT,
            ..VolumeOptions::default()
        };
        let options = MaintenanceOptions {
            poll_interval: Duration::from_millis(100),
            fence_delay: grace_period,
            erasure_period: ERASURE_PERIOD,
            scrub_period: Duration::from_secs(15),
            ..MaintenanceOptions::default()
        };
        let disks = vec![(node_id.0, Arc::new(self.directory.disk.clone()) as _)];
        let mut router = Router::default();
        let storage = start_storage_node(
            &controller,
            node_id,
            descriptor,
            disks,
            volume_options,
            options,
            &mut router,
        )
        .await
        .context(UnusableDisk)?;
        self.start_server(router).await?;
        tokio::select! {
            biased;
            () = self.termination.wait() => {}
            () = controller.wait_for_restart_request() => {}
        }
        storage.shut_down().await;
        Ok(())
    }

    async fn run_gateway(
        self,
        controller: ControllerClient,
        descriptor: NodeDescriptor,
    ) -> anyhow::Result<()> {
        let node_id = self.generate_node_id();
        let map = controller.register_node(node_id, descriptor, Vec::new()).await?;
        let maps = controller.start_heartbeats(node_id, map, Vec::new);
        let options =
            StoreOptions { chunk_length: self.parameters.chunk_length, ..StoreOptions::default() };
        let damage_handler = create_damage_handler(self.client.clone(), maps.clone());
        let objects = ObjectStore::start(&controller, maps.clone(), options, damage_handler);
        let cleanup_worker = CleanupWorker {
            objects: objects.clone(),
            catalog: Catalog::new(controller.clone()),
            interval: Duration::from_millis(500),
            upload_timeout: Duration::from_secs(5),
            download_grace: self.parameters.grace_period,
        };
        tokio::spawn(cleanup_worker.run_when_first(node_id, maps.clone()));
        let feed_worker = FeedWorker {
            objects: objects.clone(),
            controller: controller.clone(),
            connector: Arc::new(self.targets.clone()),
            retention: self.parameters.feed_retention,
            connection_limit: 64,
        };
        tokio::spawn(feed_worker.run(node_id, maps));
        self.start_server(objects.create_router()).await?;
        let catalog = Arc::new(Catalog::new(controller.clone()));
        let gateway = Gateway { objects, catalog, controller: controller.clone() };
        self.gateway.lock().running = Some((Handle::current(), gateway));
        controller.wait_for_restart_request().await;
        Ok(())
    }
}
