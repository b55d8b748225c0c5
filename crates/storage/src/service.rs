//! Routes storage requests to the node's volumes.

use std::sync::Arc;

use groupstore_rpc::{Request, Responder, Router};
use groupstore_runtime::observe_stage;
use groupstore_types::DiskId;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::Volume;
use crate::protocol::{AppendFragment, ReadFragment, StorageError};

const MAX_READ_BYTES_IN_PROGRESS: usize = 256 << 20;
/// What a read is charged besides its payload, which also bounds the number of small reads.
const READ_OVERHEAD_BYTES: u32 = 16 << 10;

struct Service {
    volumes: Vec<Arc<Volume>>,
    read_budget: Arc<Semaphore>,
}

pub fn add_storage_handlers(router: &mut Router, volumes: Vec<Arc<Volume>>) {
    let read_budget = Arc::new(Semaphore::new(MAX_READ_BYTES_IN_PROGRESS));
    let service = Arc::new(Service { volumes, read_budget });
    let append_service = service.clone();
    router.add_handler(move |request, responder| append_service.handle_append(request, responder));
    router.add_handler(move |request, responder| service.handle_read(request, responder));
}

impl Service {
    fn find_volume(&self, disk_id: DiskId) -> Result<&Arc<Volume>, StorageError> {
        self.volumes
            .iter()
            .find(|volume| volume.disk_id() == disk_id)
            .ok_or(StorageError::UnknownDisk(disk_id))
    }

    fn handle_append(
        &self,
        request: Request<AppendFragment>,
        responder: Responder<AppendFragment>,
    ) {
        let Request { message, payload, deadline } = request;
        match self.find_volume(message.disk_id) {
            Ok(volume) => volume
                .append_fragment(&message, payload, deadline, |result| responder.respond(&result)),
            Err(error) => responder.respond(&Err(error)),
        }
    }

    fn handle_read(&self, request: Request<ReadFragment>, responder: Responder<ReadFragment>) {
        let message = request.message;
        let volume = match self.find_volume(message.location.disk_id) {
            Ok(volume) => volume.clone(),
            Err(error) => return responder.respond(&Err(error)),
        };
        let cost = message.length.saturating_add(READ_OVERHEAD_BYTES);
        let Ok(permit) = self.read_budget.clone().try_acquire_many_owned(cost) else {
            return responder.respond(&Err(StorageError::Overloaded));
        };
        tokio::spawn(async move {
            let start = Instant::now();
            match volume.read_fragment(&message).await {
                Ok(record) => {
                    responder.respond_with_payload(&Ok(record.payload_crc), record.payload.into())
                }
                Err(error) => responder.respond(&Err(error)),
            }
            observe_stage!("group_read", start);
            drop(permit);
        });
    }
}
