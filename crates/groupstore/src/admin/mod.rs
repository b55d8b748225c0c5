//! `groupstore admin`.

mod access;
mod buckets;
mod data_keys;
mod drain_stall;
mod erasure;
mod faults;
mod feed;
mod fsck;
mod keys;
mod maintenance;
mod membership;
mod recovery;
mod restored_access;
mod target;
mod unreadable;

pub use erasure::parse_deadline;
pub use target::ClusterOptions;

#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Keys(keys::Command),
    #[command(flatten)]
    DataKeys(data_keys::Command),
    #[command(flatten)]
    Buckets(buckets::Command),
    #[command(flatten)]
    Erasure(erasure::Command),
    #[command(flatten)]
    Feed(feed::Command),
    #[command(flatten)]
    Membership(membership::Command),
    #[command(flatten)]
    Maintenance(maintenance::Command),
    #[command(flatten)]
    Recovery(recovery::Command),
    #[command(flatten)]
    Faults(faults::Command),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Keys(command) => command.run().await,
            Self::DataKeys(command) => command.run().await,
            Self::Buckets(command) => command.run().await,
            Self::Erasure(command) => command.run().await,
            Self::Feed(command) => command.run().await,
            Self::Membership(command) => command.run().await,
            Self::Maintenance(command) => command.run().await,
            Self::Recovery(command) => command.run().await,
            Self::Faults(command) => command.run().await,
        }
    }
}
