//! Routes storage requests to the node's volumes, and bounds the reads in progress on each.

use std::sync::Arc;

use groupstore_commit_log::Record;
use groupstore_rpc::{Method, Request, Responder, Router};
use groupstore_runtime::observe_stage;
use groupstore_types::DiskId;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use crate::protocol::{
    AppendFragment, AppendReceipt, Background, MAX_VERIFY_COUNT, ReadFragment, StorageError,
    VerifyFragments,
};
use crate::record_search::ListRecentRecords;
use crate::{AppendPurpose, Fragment, Volume};

/// What a read is charged besides its payload, which also bounds the number of small reads.
const READ_OVERHEAD_BYTES: u32 = 16 << 10;
/// Per disk, so that a foreground read queues behind few of them in the device.
const MAX_CONCURRENT_BACKGROUND_READS: usize = 4;
/// Per disk. A read that the device has can be neither dropped nor overtaken by an append, so further
/// foreground reads wait in the node.
const MAX_DEVICE_READ_BYTES: u32 = 6 << 20;

struct ServedVolume {
    volume: Arc<Volume>,
    read_budget: Arc<Semaphore>,
    device_budget: Arc<Semaphore>,
    background_reads: Semaphore,
}

struct Service {
    volumes: Vec<ServedVolume>,
}

pub fn add_storage_handlers(router: &mut Router, volumes: Vec<Arc<Volume>>) {
    let volumes = volumes.into_iter().map(|volume| ServedVolume {
        read_budget: Arc::new(Semaphore::new(volume.max_read_bytes)),
        device_budget: Arc::new(Semaphore::new(MAX_DEVICE_READ_BYTES as usize)),
        background_reads: Semaphore::new(MAX_CONCURRENT_BACKGROUND_READS),
        volume,
    });
    let service = Arc::new(Service { volumes: volumes.collect() });
    service.add_append_handler(router, AppendPurpose::Upload, |message: &AppendFragment| message);
    service.add_append_handler(router, AppendPurpose::Repair, |message: &Background<_>| &message.0);
    service.add_handler(router, Service::handle_read);
    service.add_handler(router, Service::handle_background_read);
    router.add_async_handler(&service, Service::handle_verify);
    router.add_async_handler(&service, |service, request: Request<ListRecentRecords>| async move {
        let disk_id = request.message.start.disk_id;
        let served = service.find_volume(disk_id).map_err(|error| error.to_string())?;
        served.volume.list_recent_records(request.message).await.map_err(|error| error.to_string())
    });
}

async fn read_and_respond(
    volume: &Volume,
    message: &ReadFragment,
    responder: Responder<impl Method<Response = Result<u32, StorageError>>>,
) {
    let start = Instant::now();
    match volume.read_fragment(message).await {
        Ok(record) => {
            responder.respond_with_payload(&Ok(record.payload_crc), record.payload.into())
        }
        Err(error) => responder.respond(&Err(error)),
    }
    observe_stage!("group_read", start);
}

impl Service {
    fn add_handler<M: Method>(
        self: &Arc<Self>,
        router: &mut Router,
        handler: fn(&Arc<Self>, Request<M>, Responder<M>),
    ) {
        let service = self.clone();
        router.add_handler(move |request, responder| handler(&service, request, responder));
    }

    fn find_volume(&self, disk_id: DiskId) -> Result<&ServedVolume, StorageError> {
        self.volumes
            .iter()
            .find(|served| served.volume.disk_id() == disk_id)
            .ok_or(StorageError::UnknownDisk(disk_id))
    }

    /// A long payload is received straight into the buffer that is written and cached.
    fn add_append_handler<M: Method<Response = Result<AppendReceipt, StorageError>>>(
        self: &Arc<Self>,
        router: &mut Router,
        purpose: AppendPurpose,
        get_append: fn(&M) -> &AppendFragment,
    ) {
        let service = self.clone();
        let allocate = move |message: &M, payload_length| {
            let header = &get_append(message).header;
            header.check_length().is_ok().then(|| Record::allocate_buffer(header, payload_length))
        };
        router.add_handler_with_buffer(allocate, move |request: Request<M>, buffer, responder| {
            let Request { message, payload, deadline, .. } = request;
            let AppendFragment { disk_id, ref header, payload_crc: crc } = *get_append(&message);
            let volume = match service.find_volume(disk_id) {
                Ok(served) => &served.volume,
                Err(error) => return responder.respond(&Err(error)),
            };
            let respond = |result| responder.respond(&result);
            match buffer {
                Some(buffer) => {
                    volume.append_buffer(header, buffer, crc, purpose, deadline, respond)
                }
                None => volume.append_fragment(header, payload, crc, purpose, deadline, respond),
            }
        });
    }

    fn handle_read(
        self: &Arc<Self>,
        request: Request<ReadFragment>,
        responder: Responder<ReadFragment>,
    ) {
        let message = request.message;
        let served = match self.find_volume(message.location.disk_id) {
            Ok(served) => served,
            Err(error) => return responder.respond(&Err(error)),
        };
        let cached = served.volume.recent.lock().find_fragment(&message);
        if let Some(Fragment { payload, payload_crc }) = cached {
            return responder.respond_with_payload(&Ok(payload_crc), payload.into());
        }
        let start = Instant::now();
        let length = message.get_payload_range().len();
        if responder.prefers_file(length)
            && let Some((payload_crc, range)) = served.volume.find_cached_fragment(&message)
        {
            observe_stage!("group_read", start);
            return responder.respond_with_file(&Ok(payload_crc), range);
        }
        let cost = (length as u32).saturating_add(READ_OVERHEAD_BYTES);
        let Ok(permit) = served.read_budget.clone().try_acquire_many_owned(cost) else {
            return responder.respond(&Err(StorageError::Overloaded));
        };
        let volume = served.volume.clone();
        let device_budget = served.device_budget.clone();
        // The second half of its time is for the device. An answer after the deadline is wasted.
        let queue_deadline = start + (request.deadline - start) / 2;
        tokio::spawn(async move {
            let turn = device_budget.acquire_many(cost.min(MAX_DEVICE_READ_BYTES));
            match timeout_at(queue_deadline, turn).await {
                Ok(Ok(_turn)) => read_and_respond(&volume, &message, responder).await,
                _ => responder.respond(&Err(StorageError::Overloaded)),
            }
            drop(permit);
        });
    }

    async fn admit_background_read(
        &self,
        message: &ReadFragment,
        deadline: Instant,
    ) -> Result<(&Volume, SemaphorePermit<'_>), StorageError> {
        let served = self.find_volume(message.location.disk_id)?;
        // Background reads wait only while half of the budget is left for foreground reads.
        let has_budget = served.read_budget.available_permits() > served.volume.max_read_bytes / 2;
        let queue_permit = served.read_budget.try_acquire_many(READ_OVERHEAD_BYTES);
        if !has_budget || queue_permit.is_err() || Instant::now() >= deadline {
            return Err(StorageError::Overloaded);
        }
        match timeout_at(deadline, served.background_reads.acquire()).await {
            Ok(Ok(permit)) => Ok((&served.volume, permit)),
            _ => Err(StorageError::Overloaded),
        }
    }

    fn handle_background_read(
        self: &Arc<Self>,
        request: Request<Background<ReadFragment>>,
        responder: Responder<Background<ReadFragment>>,
    ) {
        let service = self.clone();
        let message = request.message.0;
        let deadline = request.deadline;
        tokio::spawn(async move {
            match service.admit_background_read(&message, deadline).await {
                Ok((volume, _permit)) => read_and_respond(volume, &message, responder).await,
                Err(error) => responder.respond(&Err(error)),
            }
        });
    }

    async fn handle_verify(
        self: Arc<Self>,
        request: Request<VerifyFragments>,
    ) -> <VerifyFragments as Method>::Response {
        let VerifyFragments { fragments, mode } = request.message;
        if fragments.len() > MAX_VERIFY_COUNT {
            return Err(StorageError::TooManyFragments(fragments.len()));
        }
        let mut results = Vec::with_capacity(fragments.len());
        let now = Instant::now();
        let last_start = now + (request.deadline - now) / 4;
        for fragment in &fragments {
            if !results.is_empty() && Instant::now() >= last_start {
                break;
            }
            let (volume, _permit) = self.admit_background_read(fragment, request.deadline).await?;
            results.push(volume.verify_fragment(fragment, mode).await);
        }
        Ok(results)
    }
}
