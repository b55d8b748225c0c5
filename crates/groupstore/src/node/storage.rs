//! `groupstore storage`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use groupstore_controller::Role;
use groupstore_rpc::Router;
use groupstore_storage::{Volume, VolumeOptions, add_storage_handlers};

use super::NodeOptions;
use super::faults::{FaultInjector, FaultOptions};

#[derive(clap::Args)]
pub struct Options {
    /// A directory for group files; repeat it for each disk
    #[arg(long = "data-dir", value_name = "DIR", required = true)]
    data_directories: Vec<PathBuf>,
    #[command(flatten)]
    pub node: NodeOptions,
    #[command(flatten)]
    faults: FaultOptions,
}

impl Options {
    pub async fn run(self) -> anyhow::Result<()> {
        let (node, listener) = self.node.bind_node(Role::Storage).await?;
        let directories = node.open_directories(&self.data_directories).await?;
        let directory_ids = directories.iter().map(|(_, identity)| identity.directory_id).collect();
        let map = node
            .controller
            .register_node(directories[0].1.node_id, node.descriptor.clone(), directory_ids)
            .await?;

        let mut injector = FaultInjector::new(self.faults);
        let mut volumes = Vec::new();
        for (disk, identity) in directories {
            let (disk_id, entry) =
                map.find_disk(identity.directory_id).context("the disk was not registered")?;
            let disk = injector.wrap_disk(node.client().environment(), disk);
            volumes.push(Arc::new(
                Volume::open(disk, disk_id, entry.incarnation, VolumeOptions::default()).await?,
            ));
        }
        let mut router = Router::default();
        add_storage_handlers(&mut router, volumes);
        injector.add_handler(&mut router);
        Ok(tokio::spawn(node.serve_rpc(router, listener)).await?)
    }
}
