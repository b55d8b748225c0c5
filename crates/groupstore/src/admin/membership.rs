//! Drains and removes nodes and disks.

use super::ClusterOptions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the cluster map as JSON
    ShowMap(ClusterOptions),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self::ShowMap(cluster) = self;
        println!("{}", serde_json::to_string_pretty(&cluster.connect().await?.1)?);
        Ok(())
    }
}
