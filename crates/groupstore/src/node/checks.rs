//! Checks of several options together, which start-up and `check-config` share.

use std::net::SocketAddr;
use std::path::{self, PathBuf};

use anyhow::ensure;

use super::NodeOptions;

struct ListenAddress<'a> {
    flag: &'static str,
    address: &'a str,
}

/// Whether binding both addresses must fail.
fn share_port(first: &str, second: &str) -> bool {
    let is_wildcard = |address: &str| {
        address.parse::<SocketAddr>().is_ok_and(|bound| bound.ip().is_unspecified())
    };
    let [first_port, second_port] = [first, second].map(|address| address.rsplit(':').next());
    first_port == second_port
        && first_port != Some("0")
        && (first == second || is_wildcard(first) || is_wildcard(second))
}

impl NodeOptions {
    pub(super) fn check_addresses(&self, s3_address: Option<&str>) -> anyhow::Result<()> {
        let advertised = self.advertise_address.as_ref().unwrap_or(&self.rpc_address);
        ensure!(
            !advertised.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()),
            "other nodes cannot connect to {advertised}; set --advertise-address"
        );
        let mut listeners =
            vec![ListenAddress { flag: "--rpc-address", address: &self.rpc_address }];
        let metrics_address = self.metrics_address.as_deref();
        listeners.extend(
            metrics_address.map(|address| ListenAddress { flag: "--metrics-address", address }),
        );
        listeners.extend(s3_address.map(|address| ListenAddress { flag: "--s3-address", address }));
        for (index, first) in listeners.iter().enumerate() {
            for second in &listeners[index + 1..] {
                ensure!(
                    !share_port(first.address, second.address),
                    "{}={} and {}={} use the same port; change one",
                    first.flag,
                    first.address,
                    second.flag,
                    second.address
                );
            }
        }
        Ok(())
    }
}

pub(super) fn check_distinct_directories(directories: &[PathBuf]) -> anyhow::Result<()> {
    let mut seen_paths = Vec::new();
    for directory in directories {
        let path = path::absolute(directory)?;
        ensure!(!seen_paths.contains(&path), "--data-dir={} is given twice", directory.display());
        seen_paths.push(path);
    }
    Ok(())
}
