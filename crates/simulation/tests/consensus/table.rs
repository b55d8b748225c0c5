//! A key-value state machine, and the requests that tests send to it.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::time::Duration;

use groupstore_consensus::protocol::Operation;
use groupstore_consensus::{
    ExecuteError, LogTime, RaftGroupClient, RaftGroupId, Reader, StateMachine, Transaction,
};
use groupstore_types::codec;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, GROUP_ID, create_deadline};

pub const WRITE_INTERVAL: Duration = Duration::from_millis(4);

thread_local! {
    /// Counts the commands of all hosts, which run on their test's thread.
    pub static EXECUTED_COMMAND_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// A write returns the time in its log entry.
pub struct Table;

impl StateMachine for Table {
    fn apply(
        &self,
        transaction: &mut Transaction,
        time: LogTime,
        commands: &[&[u8]],
    ) -> io::Result<Vec<Vec<u8>>> {
        EXECUTED_COMMAND_COUNT.set(EXECUTED_COMMAND_COUNT.get() + commands.len());
        for command in commands {
            let (key, value): (u32, &str) = codec::decode(command)?;
            if value == READING_VALUE {
                transaction.get::<String>(&key.to_be_bytes())?;
            }
            transaction.put(key.to_be_bytes().into(), &value);
        }
        Ok(vec![codec::encode(&time.unix_time_ms); commands.len()])
    }

    fn query(&self, reader: &Reader, query: &[u8]) -> io::Result<Vec<u8>> {
        Ok(codec::encode(&reader.get::<String>(&codec::decode::<u32>(query)?.to_be_bytes())?))
    }

    fn query_groups(&self, readers: &[Reader], query: &[u8]) -> io::Result<Vec<u8>> {
        let key = codec::decode::<u32>(query)?.to_be_bytes();
        let values = readers.iter().map(|reader| reader.get::<String>(&key));
        Ok(codec::encode(&values.collect::<io::Result<Vec<_>>>()?))
    }
}

/// The command that writes this value first reads its row.
pub const READING_VALUE: &str = "reading";

pub fn create_value(key: u32) -> String {
    format!("{key:01000}")
}

pub async fn write_row(
    client: RaftGroupClient,
    group_id: RaftGroupId,
    key: u32,
    value: String,
) -> Result<u64, ExecuteError> {
    client.execute(group_id, Operation::Command, &(key, value), create_deadline()).await
}

pub async fn read_row(
    client: RaftGroupClient,
    group_id: RaftGroupId,
    key: u32,
) -> Result<Option<String>, ExecuteError> {
    client.execute(group_id, Operation::Query, &key, create_deadline()).await
}

impl Cluster {
    pub fn write_rows(&mut self, keys: Range<u32>) {
        for key in keys {
            self.run_task(write_row(self.client.clone(), GROUP_ID, key, create_value(key)))
                .unwrap();
        }
    }

    pub fn assert_rows(&mut self, keys: Range<u32>) {
        for key in keys {
            let value = self.run_task(read_row(self.client.clone(), GROUP_ID, key)).unwrap();
            assert!(value == Some(create_value(key)), "key={key} has value={value:?}");
        }
    }

    pub fn assert_unavailable(&mut self, client: RaftGroupClient, key: u32) {
        self.run_task(read_row(client, GROUP_ID, key)).unwrap_err();
    }

    /// Starts one write per [`WRITE_INTERVAL`]. The task returns their latencies in start order.
    pub fn start_load(&self, group_id: RaftGroupId, write_count: u32) -> JoinHandle<Vec<Duration>> {
        let client = self.client.clone();
        self.spawn_task(async move {
            let mut writes = JoinSet::new();
            for key in 0..write_count {
                let start = Instant::now();
                let write = write_row(client.clone(), group_id, key, create_value(key));
                writes.spawn(async move { write.await.map(|_| (key, start.elapsed())).unwrap() });
                sleep(WRITE_INTERVAL).await;
            }
            let mut latencies = writes.join_all().await;
            latencies.sort_unstable();
            latencies.into_iter().map(|(_, latency)| latency).collect()
        })
    }
}
