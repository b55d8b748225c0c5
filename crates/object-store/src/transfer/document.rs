//! What is held in memory as a whole: bodies such as XML, long heads, and responses.

use bytes::Bytes;
use groupstore_types::ReadBody;
use tokio::time::timeout;

use super::buffer::ReceiveBuffer;
use super::memory::{Reservation, Stage};
use crate::thresholds::{
    ABUNDANT_SIXTEENTHS, CONTINUATION_TIMEOUT, DOCUMENT_STALL_TIMEOUT, NEW_TRANSFER_SIXTEENTHS,
    RUNNING_TRANSFER_SIXTEENTHS,
};
use crate::{GatewayError, ObjectStore, RefusalReason, RequestContext};

/// Documents beyond this length leave part of the pool to the shorter ones.
const MAX_SHORT_DOCUMENT_LENGTH: usize = 64 << 10;
/// A head or a response of up to this length fits in the allowance of its connection.
const MAX_UNRESERVED_LENGTH: usize = 8 << 10;
/// A head is held as it was sent, decoded, and as the headers that its parameters stand for.
const HEAD_COPY_COUNT: usize = 3;
/// The multiples of the pool's free memory that one access key may hold. Bodies get more, so that a
/// key's slow listings do not fail its own completions.
const SHORT_BODY_FREE_MULTIPLE: usize = 4;
const LONG_BODY_FREE_MULTIPLE: usize = 2;
const OTHER_FREE_MULTIPLE: usize = 1;

impl ObjectStore {
    /// Makes a head of `length` bytes count toward the budget until the result is dropped.
    pub fn reserve_head(
        &self,
        access_key: &str,
        length: usize,
    ) -> Result<Option<[Reservation; 2]>, GatewayError> {
        let reserve = || self.reserve_within_share(access_key, HEAD_COPY_COUNT * length);
        Ok((length > MAX_UNRESERVED_LENGTH).then(reserve).transpose()?)
    }

    /// Makes `response` count toward the budget until it is sent. Unless `is_read_only`, it reports a
    /// change and is never refused. The key's next documents then are.
    pub fn reserve_response(
        &self,
        access_key: &str,
        response: &mut Bytes,
        is_read_only: bool,
    ) -> Result<(), GatewayError> {
        let length = response.len();
        if length <= MAX_UNRESERVED_LENGTH {
            return Ok(());
        }
        let [in_pool, in_share] = match is_read_only {
            true => self.reserve_within_share(access_key, length)?,
            false => [&self.memory.documents, &self.memory.document_shares.get_counter(access_key)]
                .map(|pool| pool.force_reserve_bytes(length)),
        };
        // The copy has no spare capacity.
        *response = in_share.attach_to(in_pool.attach_to(response.to_vec()));
        Ok(())
    }

    /// Does not wait, because the caller already holds the memory.
    fn reserve_within_share(
        &self,
        access_key: &str,
        length: usize,
    ) -> Result<[Reservation; 2], RefusalReason> {
        let pool = &self.memory.documents;
        let counter =
            self.memory.document_shares.check_share(access_key, pool, OTHER_FREE_MULTIPLE)?;
        if pool.get_used_bytes() > pool.get_sixteenths(RUNNING_TRANSFER_SIXTEENTHS) {
            return Err(RefusalReason::OutOfMemory);
        }
        Ok([pool, &counter].map(|pool| pool.force_reserve_bytes(length)))
    }

    /// Returns `None` if `body` exceeds `max_size`, or the size that the memory budget allows.
    /// The result counts toward the budget until it is dropped.
    pub async fn read_document<B: ReadBody<Error: From<GatewayError>>>(
        &self,
        context: &RequestContext,
        access_key: &str,
        body: &mut B,
        max_size: usize,
    ) -> Result<Option<Bytes>, B::Error> {
        let pool = &self.memory.documents;
        // Joining the blocks takes the same memory again.
        let max_size = max_size.min(pool.get_sixteenths(NEW_TRANSFER_SIXTEENTHS) / 2);
        let mut buffer = ReceiveBuffer::new(pool);
        let mut share_reservations = Vec::new();
        while buffer.get_length() <= max_size {
            if buffer.get_spare_length() == 0 {
                let is_short = buffer.get_length() < MAX_SHORT_DOCUMENT_LENGTH;
                let stage = if is_short { Stage::Running } else { Stage::New };
                let deadline = context.get_partial_deadline(CONTINUATION_TIMEOUT);
                let free_multiple =
                    if is_short { SHORT_BODY_FREE_MULTIPLE } else { LONG_BODY_FREE_MULTIPLE };
                let length = buffer.choose_block_length();
                let counter =
                    self.memory.document_shares.check_share(access_key, pool, free_multiple);
                share_reservations
                    .push(counter.map_err(GatewayError::from)?.force_reserve_bytes(length));
                let reservation = pool.reserve_bytes(length, stage, deadline);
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
