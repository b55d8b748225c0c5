//! Bodies that are parsed as a whole, such as XML.

use bytes::Bytes;
use groupstore_types::ReadBody;
use tokio::time::timeout;

use super::buffer::ReceiveBuffer;
use super::memory::Stage;
use crate::thresholds::{
    ABUNDANT_SIXTEENTHS, CONTINUATION_TIMEOUT, DOCUMENT_STALL_TIMEOUT, NEW_TRANSFER_SIXTEENTHS,
};
use crate::{GatewayError, ObjectStore, RefusalReason, RequestContext};

/// Documents beyond this length leave part of the pool to the shorter ones.
const MAX_SHORT_DOCUMENT_LENGTH: usize = 64 << 10;

impl ObjectStore {
    /// Returns `None` if `body` exceeds `max_size`, or the size that the memory budget allows.
    /// The result counts toward the budget until it is dropped.
    pub async fn read_document<B: ReadBody<Error: From<GatewayError>>>(
        &self,
        context: &RequestContext,
        body: &mut B,
        max_size: usize,
    ) -> Result<Option<Bytes>, B::Error> {
        let pool = &self.memory.documents;
        // Joining the blocks takes the same memory again.
        let max_size = max_size.min(pool.get_sixteenths(NEW_TRANSFER_SIXTEENTHS) / 2);
        let mut buffer = ReceiveBuffer::new(pool);
        while buffer.get_length() <= max_size {
            if buffer.get_spare_length() == 0 {
                let is_short = buffer.get_length() < MAX_SHORT_DOCUMENT_LENGTH;
                let stage = if is_short { Stage::Running } else { Stage::New };
                let deadline = context.get_partial_deadline(CONTINUATION_TIMEOUT);
                let reservation = pool.reserve_bytes(buffer.choose_block_length(), stage, deadline);
                buffer.add_block(reservation.await.map_err(GatewayError::from)?);
            }
            match timeout(DOCUMENT_STALL_TIMEOUT, buffer.read_more(context, body)).await {
                Ok(Ok(0)) => return Ok(Some(buffer.take_prefix(buffer.get_length()))),
                Ok(result) => drop(result?),
                // Unlike an upload, a document has no other way to free its memory.
                Err(_) if pool.get_used_bytes() > pool.get_sixteenths(ABUNDANT_SIXTEENTHS) => {
                    return Err(GatewayError::from(RefusalReason::OutOfMemory).into());
                }
                Err(_) => {}
            }
        }
        Ok(None)
    }
}
