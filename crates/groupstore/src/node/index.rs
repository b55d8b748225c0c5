//! `groupstore index`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use bytesize::ByteSize;
use groupstore_consensus::protocol::Peer;
use groupstore_consensus::store::RocksStore;
use groupstore_consensus::{ConsensusNode, NodeResources};
use groupstore_controller::{Role, select_state_machine};
use groupstore_rpc::Router;

use super::NodeOptions;
use super::faults::{FaultInjector, FaultOptions};

#[derive(clap::Args)]
pub struct Options {
    /// The directory for the Raft log and the index
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// Memory for cached index blocks and filters
    #[arg(long, default_value = "512MiB")]
    cache_size: ByteSize,
    #[command(flatten)]
    pub node: NodeOptions,
    #[command(flatten)]
    faults: FaultOptions,
}

impl Options {
    pub async fn run(self) -> anyhow::Result<()> {
        let (node, listener) = self.node.bind_node(Role::Index).await?;
        let (disk, identity) = node.open_directories(&[&self.data_directory]).await?.remove(0);
        let mut injector = FaultInjector::new(self.faults);
        let resources = NodeResources {
            client: node.client().clone(),
            local: Peer { node_id: identity.node_id, address: node.descriptor.address.clone() },
            log_disk: injector.wrap_disk(node.client().environment(), disk),
            store: Arc::new(RocksStore::open(
                &self.data_directory.join("store"),
                self.cache_size.as_u64() as usize,
            )?),
            select_state_machine,
        };
        let (consensus, failure) = ConsensusNode::start(resources, Default::default()).await?;

        let mut router = Router::default();
        consensus.add_handlers(&mut router);
        injector.consensus = Some(consensus);
        injector.add_handler(&mut router);
        tokio::spawn(node.serve_rpc(router, listener));

        let register = async {
            Ok(node
                .controller
                .register_node(identity.node_id, node.descriptor.clone(), Vec::new())
                .await?)
        };
        let wait_for_failure =
            async { Err::<(), _>(failure.await?).context("the index node cannot continue") };
        tokio::select! {
            result = futures::future::try_join(register, wait_for_failure) => result.map(drop),
            () = node.wait_for_shutdown() => Ok(()),
        }
    }
}
