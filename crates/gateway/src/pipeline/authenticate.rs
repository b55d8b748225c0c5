//! Establishes who sent a request, and opens its body accordingly.

use std::sync::Arc;

use groupstore_controller::catalog::AccessKey;
use groupstore_http1::RequestBody;
use groupstore_object_store::RequestContext;
use groupstore_s3_protocol::body::VerifiedBody;
use groupstore_s3_protocol::form::Form;
use groupstore_s3_protocol::operation::BodyKind;
use groupstore_s3_protocol::signing::{Mechanism, Proof, Signature};
use groupstore_s3_protocol::{Head, Operation, S3Result, s3_error};

use super::request::Body;
use super::{RequestResult, Service};

/// Both fields are `None` for an anonymous request.
#[derive(Default)]
pub struct Caller {
    pub key: Option<Arc<AccessKey>>,
    pub proof: Option<Proof>,
}

impl Caller {
    /// Empty for an anonymous request.
    pub fn get_access_key(&self) -> &str {
        self.key.as_ref().map_or("", |key| &key.credential.access_key)
    }

    pub fn is_admin(&self) -> bool {
        self.key.as_ref().is_some_and(|key| key.is_admin)
    }
}

impl Service {
    /// A wrong signature takes precedence over an error in `route`.
    pub(super) async fn authenticate_request<'a>(
        &self,
        context: &RequestContext,
        head: &mut Head<'a>,
        route: S3Result<Operation>,
        body: RequestBody<'a>,
    ) -> RequestResult<(Operation, Caller, Body<'a>)> {
        let mut caller = match route {
            // A browser sends the URL of the later request, with the signature of its method.
            Ok(Operation::PreflightRequest) => Caller::default(),
            Ok(operation @ Operation::PostObject) => {
                let (caller, form) = Box::pin(self.authenticate_form(context, head, body)).await?;
                return Ok((operation, caller, Body::Form(form)));
            }
            _ => self.verify_signature(context, head).await?,
        };
        let operation = route?;
        let mechanism = caller.proof.as_ref().map(|proof| proof.mechanism);
        if mechanism == Some(Mechanism::PresignedV2) && !operation.is_signed_by_v2() {
            Err(s3_error!(
                AccessDenied,
                "SigV2 does not sign the parameters of {operation}. Presign it with SigV4."
            ))?;
        }
        let body = match operation.get_body_kind() {
            BodyKind::Ignored => Body::Document(Default::default()),
            _ => {
                let verifier = caller.proof.as_mut().and_then(|proof| proof.chunk_verifier.take());
                Body::Unread(VerifiedBody::new(body, &head.headers, verifier)?)
            }
        };
        Ok((operation, caller, body))
    }

    async fn verify_signature(
        &self,
        context: &RequestContext,
        head: &Head<'_>,
    ) -> RequestResult<Caller> {
        let Some(signature) = Signature::parse(head, self.get_unix_time_ms() / 1000)? else {
            return Ok(Caller::default());
        };
        let key = self.resolve_key(context, signature.access_key()).await?;
        let proof = signature.verify(head, &key.credential.secret_key)?;
        Ok(Caller { key: Some(key), proof: Some(proof) })
    }

    async fn authenticate_form<'a>(
        &self,
        context: &RequestContext,
        head: &mut Head<'a>,
        body: RequestBody<'a>,
    ) -> RequestResult<(Caller, Box<Form<'a>>)> {
        let mut form = {
            let _reservation = self.objects.reserve_head("", head.count_bytes())?;
            let _extended_head = body.extend_head();
            Box::new(context.exclude_from_timeout(Form::read(head, body)).await?)
        };
        let Some(access_key) = form.fields.find_access_key()? else {
            return Ok((Caller::default(), form));
        };
        let key = self.resolve_key(context, access_key).await?;
        let proof =
            form.verify_policy(&key.credential.secret_key, self.get_unix_time_ms() / 1000)?;
        Ok((Caller { key: Some(key), proof: Some(proof) }, form))
    }

    pub(super) async fn resolve_key(
        &self,
        context: &RequestContext,
        access_key: &str,
    ) -> RequestResult<Arc<AccessKey>> {
        let key = self.catalog.find_key(context, access_key).await?;
        Ok(key.filter(|key| !key.is_expired(self.objects.environment())).ok_or_else(|| {
            s3_error!(InvalidAccessKeyId, "The access key does not exist or was revoked.")
        })?)
    }
}
