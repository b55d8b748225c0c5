//! A copy of the controller's rows in memory, which is queried and changed without a Raft group.

use groupstore_commit_log::Disk;
use groupstore_consensus::recovery::{RaftGroupImport, Rows};
use groupstore_consensus::store::{MemoryStore, Mutation, ScanStep, Store};
use groupstore_consensus::{LogTime, Reader, RowPrefix, Transaction};
use groupstore_controller::protocol::{Command, Query, Rejection};
use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, ClusterMap, select_state_machine};
use groupstore_types::codec;
use serde::de::DeserializeOwned;

use crate::Error;
use crate::backup::{GroupManifest, read_page};

const ROWS_PER_PAGE: usize = 64;

pub(crate) struct ControllerRows(MemoryStore);

fn decode_response<T: DeserializeOwned>(response: &[u8]) -> Result<T, Error> {
    Ok(codec::decode::<Result<T, Rejection>>(response).map_err(std::io::Error::from)??)
}

impl ControllerRows {
    pub async fn load(
        mut read_rows: impl AsyncFnMut() -> Result<Option<Rows>, Error>,
    ) -> Result<Self, Error> {
        let store = MemoryStore::default();
        let prefix = RowPrefix::new(CONTROLLER_RAFT_GROUP_ID, 0);
        while let Some(rows) = read_rows().await? {
            let puts = rows
                .into_iter()
                .map(|(key, value)| Mutation::Put(prefix.encode_key(&key), value.into()));
            store.write(puts.collect())?;
        }
        Ok(Self(store))
    }

    pub async fn read_pages(disk: &dyn Disk, group: &GroupManifest) -> Result<Self, Error> {
        let mut pages = group.pages.iter();
        Self::load(async || match pages.next() {
            Some(page) => read_page(disk, CONTROLLER_RAFT_GROUP_ID, page).await.map(Some),
            None => Ok(None),
        })
        .await
    }

    fn create_reader(&self) -> Reader<'_> {
        Reader::new(&self.0, CONTROLLER_RAFT_GROUP_ID, 0)
    }

    pub fn run_query<T: DeserializeOwned>(&self, query: Query) -> Result<T, Error> {
        let state_machine = select_state_machine(CONTROLLER_RAFT_GROUP_ID);
        decode_response(&state_machine.query(&self.create_reader(), &codec::encode(&query))?)
    }

    pub fn query_map(&self) -> Result<ClusterMap, Error> {
        let map: Option<ClusterMap> = self.run_query(Query::GetMap { known_version: 0 })?;
        Ok(map.ok_or(Rejection::NotInitialized)?)
    }

    pub fn apply_command<T: DeserializeOwned>(
        &self,
        command: &Command,
        elapsed_ms: u64,
        unix_time_ms: u64,
    ) -> Result<T, Error> {
        let state_machine = select_state_machine(CONTROLLER_RAFT_GROUP_ID);
        let time = LogTime { elapsed_ms, previous_elapsed_ms: elapsed_ms, unix_time_ms };
        let mut transaction = Transaction::new(self.create_reader());
        let responses = state_machine.apply(&mut transaction, time, &[&codec::encode(command)])?;
        let response = decode_response(&responses[0])?;
        self.0.write(transaction.into_mutations().collect())?;
        Ok(response)
    }

    pub async fn import_rows(
        &self,
        mut import: RaftGroupImport,
        elapsed_ms: u64,
    ) -> Result<(), Error> {
        let mut rows = Rows::new();
        self.create_reader().scan(&[], &[0xff], &mut |key, value| {
            rows.push((key.to_vec().into(), value.to_vec().into()));
            Ok(ScanStep::Next)
        })?;
        for page in rows.chunks(ROWS_PER_PAGE) {
            import.write_rows(page.to_vec()).await?;
        }
        Ok(import.finish(elapsed_ms).await?)
    }
}
