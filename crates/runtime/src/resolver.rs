//! Resolves the host names of the cluster's nodes, and remembers each one's last addresses.
//!
//! While a name server is down, every lookup takes the resolver's timeout of several seconds. That
//! must delay only a process's first connection to each name.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

/// How long a caller waits for a lookup before it uses the previous one's result.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// The interval between the checks of a connection's name doubles within these bounds.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(16);

pub type AddressChange = BoxFuture<'static, ()>;
type Lookup = Shared<BoxFuture<'static, Result<(), String>>>;

#[derive(Default)]
struct Entry {
    addresses: Option<Vec<SocketAddr>>,
    running_lookup: Option<Lookup>,
    checked_at: Option<Instant>,
}

static ENTRIES: Mutex<BTreeMap<String, Entry>> = Mutex::new(BTreeMap::new());

fn start_lookup(address: String) -> Lookup {
    let task = spawn_blocking(move || {
        let result = address.to_socket_addrs();
        let mut entries = ENTRIES.lock();
        let entry = entries.entry(address).or_default();
        entry.running_lookup = None;
        entry.addresses = Some(result?.collect());
        io::Result::Ok(())
    });
    async { task.await? }.map(|result| result.map_err(|error| error.to_string())).boxed().shared()
}

pub fn find_known_addresses(address: &str) -> Option<Vec<SocketAddr>> {
    match address.parse() {
        Ok(literal) => Some(vec![literal]),
        Err(_) => ENTRIES.lock().get(address)?.addresses.clone(),
    }
}

/// Looks `address` up again. After a success, [`find_known_addresses`] has a result for it.
pub async fn refresh_addresses(address: &str) -> io::Result<()> {
    if address.parse::<SocketAddr>().is_ok() {
        return Ok(());
    }
    let lookup = (ENTRIES.lock().entry(address.into()).or_default().running_lookup)
        .get_or_insert_with(|| start_lookup(address.into()))
        .clone();
    if find_known_addresses(address).is_none() {
        return lookup.await.map_err(io::Error::other);
    }
    // A failed lookup does not show that the node has moved.
    let _ = timeout(REFRESH_TIMEOUT, lookup).await;
    Ok(())
}

/// Whether the caller must look `address` up. All connections to it share one lookup per `interval`.
fn start_check(address: &str, interval: Duration) -> bool {
    let mut entries = ENTRIES.lock();
    let checked_at = &mut entries.entry(address.into()).or_default().checked_at;
    let is_due = checked_at.is_none_or(|time| time.elapsed() >= interval);
    if is_due {
        *checked_at = Some(Instant::now());
    }
    is_due
}

/// Returns a future that ends when `address` has lost one of its current IP addresses, or `None` if
/// it has no host name.
pub fn watch_addresses(address: &str) -> Option<AddressChange> {
    let initial = ENTRIES.lock().get(address)?.addresses.clone()?;
    let address = address.to_owned();
    Some(Box::pin(async move {
        let is_current =
            |known: Vec<_>| initial.iter().all(|ip_address| known.contains(ip_address));
        let mut interval = MIN_CHECK_INTERVAL;
        while find_known_addresses(&address).is_some_and(is_current) {
            sleep(interval).await;
            if start_check(&address, interval) {
                refresh_addresses(&address).await.expect("a known name keeps its addresses");
            }
            interval = MAX_CHECK_INTERVAL.min(2 * interval);
        }
    }))
}
