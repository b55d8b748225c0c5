//! `groupstore status`, the status page and the health endpoints.

mod activity;
mod groups;
mod report;
mod server;
mod tables;

use std::io::Write;

pub use activity::add_metrics_handler;
pub use server::start_http_thread;

use crate::admin::ClusterOptions;

#[derive(clap::Args)]
pub struct Options {
    /// Print JSON instead of tables
    #[arg(long)]
    json: bool,
    /// List every disk and shard, not only those that need attention
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Options {
    pub async fn run(self) -> anyhow::Result<()> {
        let report = report::collect_report(&self.cluster.create_controller_client()?).await?;
        let text = if self.json {
            serde_json::to_string_pretty(&report)?
        } else {
            tables::format_report(&report, self.all)
        };
        Ok(writeln!(std::io::stdout(), "{text}")?)
    }
}
