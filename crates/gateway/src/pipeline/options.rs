//! Authorizes what a request asks for beside its operation. [`RequestOption`] is the table.

use std::sync::Arc;

use groupstore_controller::catalog::Bucket;
use groupstore_index::rows::UploadRow;
use groupstore_s3_protocol::Operation::CreateMultipartUpload;
use groupstore_s3_protocol::attributes::parse_acl;
use groupstore_s3_protocol::conditions::parse_delete_conditions;
use groupstore_s3_protocol::headers::get_text;
use groupstore_s3_protocol::operation::AdmissionClass;
use groupstore_s3_protocol::policy::RequestOption;
use groupstore_s3_protocol::s3_error;
use groupstore_types::VersionId;
use groupstore_types::object::CannedAcl;

use super::permissions::is_granted;
use super::{Authority, Request, RequestResult, Service};

/// The object, or with an empty key the bucket, that an option concerns.
#[derive(Clone, Copy)]
pub struct OptionTarget<'a> {
    pub bucket: &'a Arc<Bucket>,
    pub key: &'a str,
    pub version_id: Option<VersionId>,
}

fn check_customer_key_block(bucket: &Bucket, has_customer_key: bool) -> RequestResult {
    if has_customer_key && bucket.settings.encryption.blocks_customer_keys {
        Err(s3_error!(AccessDenied, "The bucket's encryption settings block SSE-C."))?;
    }
    Ok(())
}

impl Service {
    /// Checks the options in the head of an authorized request.
    pub(super) fn authorize_options(&self, request: &Request) -> RequestResult {
        let Request { operation, head, .. } = request;
        let Some(bucket) = &request.bucket else { return Ok(()) };
        if operation.is_read() {
            return Ok(());
        }
        request.authorize_origin()?;
        // The conditions of a deletion include those of a write.
        if operation.has_write_conditions()
            && let Some(option) =
                RequestOption::find_in_conditions(&parse_delete_conditions(&head.headers)?)
        {
            self.authorize_option(request, option)?;
        }
        let is_upload = operation.get_admission_class() == AdmissionClass::Upload;
        if !is_upload && *operation != CreateMultipartUpload {
            return Ok(());
        }
        let acl = parse_acl(&head.headers)?;
        self.check_new_acl(Some(bucket), acl)?;
        if acl != CannedAcl::Private {
            self.authorize_option(request, RequestOption::SetObjectAcl)?;
        }
        if get_text(&head.headers, "x-amz-tagging").is_some() {
            self.authorize_option(request, RequestOption::SetObjectTags)?;
        }
        check_customer_key_block(bucket, request.encryption.customer_key.is_some())
    }

    /// Checks what an upload got at its creation against the blocks that `bucket` has now.
    pub(crate) fn check_upload_blocks(&self, bucket: &Bucket, upload: &UploadRow) -> RequestResult {
        self.check_new_acl(Some(bucket), upload.attributes.acl)?;
        check_customer_key_block(bucket, upload.summary.customer_key_check.is_some())
    }

    /// Checks `option` on the object and the version that the request addresses.
    pub(crate) fn authorize_option(
        &self,
        request: &Request,
        option: RequestOption,
    ) -> RequestResult {
        let version_id = request.find_version_id()?;
        let target =
            OptionTarget { bucket: request.get_bucket(), key: &request.head.key, version_id };
        self.authorize_option_on(request, option, target)
    }

    pub(crate) fn authorize_option_on(
        &self,
        request: &Request,
        option: RequestOption,
        OptionTarget { bucket, key, version_id }: OptionTarget,
    ) -> RequestResult {
        let operation = option.get_implied_operation();
        let is_permitted = match option {
            // A read grant on the key permits a listing with that key as its prefix.
            RequestOption::RevealAbsence => {
                let requester = request.get_requester();
                self.policies.evaluate_operation(requester, operation, bucket, "", false)?
                    || (request.caller.key.as_deref())
                        .is_some_and(|caller| is_granted(caller, operation, &bucket.name, key))
                    || self.is_acl_effective(bucket) && request.is_permitted_to_read(bucket.acl)
            }
            // A bucket's ACL permits the whole upload, except what the policy denies.
            _ => {
                let has_version_id = version_id.is_some();
                self.find_authority(request, operation, bucket, key, has_version_id)?.is_some()
                    || request.authority == Authority::BucketAcl && !operation.is_read()
            }
        };
        if !is_permitted {
            Err(s3_error!(AccessDenied, "The request also needs the permission for {operation}."))?;
        }
        Ok(())
    }
}
