//! The controller's records of bucket operations, by which each is applied at most once.

use groupstore_controller::catalog::{
    Bucket, BucketChange, BucketCreation, Command, CreationResult, Query, RequestOutcome,
};
use groupstore_controller::protocol;
use groupstore_types::{BucketId, RequestId};

use crate::{Catalog, GatewayError, RequestContext};

impl Catalog {
    pub(super) async fn create_bucket_once(
        &self,
        context: &RequestContext,
        creation: BucketCreation,
    ) -> Result<CreationResult, GatewayError> {
        let command = protocol::Command::Catalog(Command::CreateBucketOnce(creation));
        Ok(self.controller().run_command(&command, context.get_deadline()).await?)
    }

    /// Like [`Self::change_bucket`], unless `request_id` has a record. Its outcome is then the inner
    /// error.
    pub async fn change_bucket_once(
        &self,
        context: &RequestContext,
        request_id: RequestId,
        name: &str,
        id: BucketId,
        change: BucketChange,
    ) -> Result<Result<Option<Bucket>, RequestOutcome>, GatewayError> {
        let command = Command::ChangeBucketOnce { request_id, name: name.into(), id, change };
        let command = protocol::Command::Catalog(command);
        Ok(self.controller().run_command(&command, context.get_deadline()).await?)
    }

    /// Returns the first outcome that was recorded for `request_id`.
    pub async fn record_request(
        &self,
        context: &RequestContext,
        request_id: RequestId,
        outcome: RequestOutcome,
    ) -> Result<RequestOutcome, GatewayError> {
        let command = protocol::Command::Catalog(Command::RecordRequest { request_id, outcome });
        Ok(self.controller().run_command(&command, context.get_deadline()).await?)
    }

    pub async fn find_request(
        &self,
        context: &RequestContext,
        request_id: RequestId,
    ) -> Result<Option<RequestOutcome>, GatewayError> {
        let query = protocol::Query::Catalog(Query::FindRequest(request_id));
        Ok(self.controller().run_query(&query, context.get_deadline()).await?)
    }
}
