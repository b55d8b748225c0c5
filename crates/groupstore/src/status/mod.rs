//! `groupstore status`, the status page and the health endpoints.

mod collect;
mod disk_latency;
mod disk_locations;
mod disk_report;
mod disks;
mod erasures;
mod feeds;
mod gauges;
mod groups;
mod node_health;
mod node_report;
mod pseudonyms;
mod report;
mod requests;
mod sample;
mod server;
mod slow_disks;
mod stop_risks;
mod tables;
mod usage;

use std::io::Write;

pub use collect::collect_report;
use comfy_table::{Table, presets};
pub use disk_locations::{find_disk_location, record_disk_locations};
pub use disks::watch_disk;
pub use node_health::add_health_handler;
pub use server::start_http_thread;

use crate::admin::ClusterOptions;

#[derive(clap::Args)]
pub struct Options {
    /// Print JSON instead of tables
    #[arg(long)]
    json: bool,
    /// List every bucket, disk and shard, not only the largest and those that need attention
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Options {
    pub async fn run(self) -> anyhow::Result<()> {
        let report = collect_report(&self.cluster.create_controller_client()?).await?;
        let text = if self.json {
            serde_json::to_string_pretty(&report)?
        } else {
            tables::format_report(&report, self.all)
        };
        Ok(writeln!(std::io::stdout(), "{text}")?)
    }
}

fn create_table(columns: &[&str]) -> Table {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(columns);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table
}

fn format_seconds(seconds: f64) -> String {
    match seconds {
        ..0.01 => format!("{:.1} ms", seconds * 1000.0),
        ..1.0 => format!("{:.0} ms", seconds * 1000.0),
        _ => format!("{seconds:.1} s"),
    }
}
