//! Canned ACLs of buckets and objects.

use groupstore_controller::catalog::BucketChange;
use groupstore_http1::Response;
use groupstore_s3_protocol::attributes::parse_acl;
use groupstore_s3_protocol::headers::get_text;
use groupstore_s3_protocol::xml::{Element, XmlWriter};
use groupstore_s3_protocol::{OWNER_ID, S3Result, s3_error};
use groupstore_types::object::CannedAcl;
use http::{HeaderValue, StatusCode};

use super::buckets::configure_bucket;
use super::objects::{add_version_id, create_version_write, fetch_row};
use crate::pipeline::response::{create_xml_response, write_owner};
use crate::pipeline::{Request, RequestResult, Service};

const ALL_USERS: &str = "http://acs.amazonaws.com/groups/global/AllUsers";
const AUTHENTICATED_USERS: &str = "http://acs.amazonaws.com/groups/global/AuthenticatedUsers";

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Grant<T = &'static str> {
    /// The owner's ID, or a group's URI.
    grantee: T,
    permission: T,
}

fn list_grants(acl: CannedAcl) -> Vec<Grant> {
    let create_grant = |grantee, permission| Grant { grantee, permission };
    let mut grants = match acl {
        CannedAcl::Private => vec![],
        CannedAcl::AuthenticatedRead => vec![create_grant(AUTHENTICATED_USERS, "READ")],
        CannedAcl::PublicRead => vec![create_grant(ALL_USERS, "READ")],
        CannedAcl::PublicReadWrite => {
            vec![create_grant(ALL_USERS, "READ"), create_grant(ALL_USERS, "WRITE")]
        }
    };
    grants.push(create_grant(OWNER_ID, "FULL_CONTROL"));
    grants
}

fn write_grant(xml: &mut XmlWriter, Grant { grantee, permission }: Grant) {
    let is_owner = grantee == OWNER_ID;
    let attributes = [
        ("xmlns:xsi", "http://www.w3.org/2001/XMLSchema-instance"),
        ("xsi:type", if is_owner { "CanonicalUser" } else { "Group" }),
    ];
    xml.write_element_with_attributes("Grantee", &attributes, |xml| match is_owner {
        true => write_owner(xml),
        false => xml.write_text("URI", grantee),
    });
    xml.write_text("Permission", permission);
}

fn describe_acl(acl: CannedAcl) -> Response {
    create_xml_response("AccessControlPolicy", |xml| {
        xml.write_element("Owner", write_owner);
        xml.write_element("AccessControlList", |xml| {
            for grant in list_grants(acl) {
                xml.write_element("Grant", |xml| write_grant(xml, grant));
            }
        });
    })
}

/// Reads an `Owner` or a `Grantee`.
fn parse_account(account: Element) -> S3Result<String> {
    account.read_children(|account| {
        account.refuse_elements(&["EmailAddress"])?;
        account.take_text("DisplayName")?;
        Ok(account.take_text("ID")?.unwrap_or_default()
            + &account.take_text("URI")?.unwrap_or_default())
    })
}

fn parse_grant(grant: Element) -> S3Result<Grant<String>> {
    grant.read_children(|grant| {
        let grantee = parse_account(grant.require_element("Grantee")?)?;
        Ok(Grant { grantee, permission: grant.require_text("Permission")? })
    })
}

/// Accepts the documents that GetBucketAcl and GetObjectAcl can return.
fn parse_acl_document(xml: &[u8]) -> S3Result<CannedAcl> {
    Element::parse(xml, &["AccessControlPolicy"])?.read_children(|policy| {
        let owner = policy.take_element("Owner")?.map(parse_account).transpose()?;
        let grants: Vec<_> = (policy.require_element("AccessControlList")?)
            .read_children(|list| list.take_all("Grant").map(parse_grant).collect())?;
        let mut grants: Vec<Grant<&str>> = (grants.iter())
            .map(|Grant { grantee, permission }| Grant { grantee: &**grantee, permission })
            .collect();
        grants.sort();
        grants.dedup();
        let has_same_grants = |acl: &CannedAcl| {
            let mut expected = list_grants(*acl);
            expected.sort();
            expected == grants && owner.as_ref().is_none_or(|owner| owner == OWNER_ID)
        };
        use CannedAcl::*;
        ([Private, AuthenticatedRead, PublicRead, PublicReadWrite]
            .into_iter()
            .find(has_same_grants))
        .ok_or_else(|| s3_error!(NotImplemented, "Only the grants of a canned ACL are supported."))
    })
}

fn get_acl_name(acl: CannedAcl) -> &'static str {
    match acl {
        CannedAcl::Private => "private",
        CannedAcl::AuthenticatedRead => "authenticated-read",
        CannedAcl::PublicRead => "public-read",
        CannedAcl::PublicReadWrite => "public-read-write",
    }
}

/// Also authorizes the ACL, which a policy's condition sees as `x-amz-acl` however it was sent.
async fn parse_new_acl(service: &Service, request: &mut Request<'_>) -> RequestResult<CannedAcl> {
    let acl = match (get_text(&request.head.headers, "x-amz-acl"), request.get_document()) {
        (_, []) => parse_acl(&request.head.headers)?,
        (None, document) => parse_acl_document(document)?,
        (Some(_), _) => Err(s3_error!(InvalidRequest, "Send either x-amz-acl or a document."))?,
    };
    if get_text(&request.head.headers, "x-amz-acl").is_none() {
        let original_headers = request.head.headers.clone();
        request.head.headers.insert("x-amz-acl", HeaderValue::from_static(get_acl_name(acl)));
        let result = service.authorize_request(request).await;
        // The handler may run a second time.
        request.head.headers = original_headers;
        result?;
    }
    service.check_new_acl(Some(request.get_bucket()), acl).map(|()| acl)
}

pub async fn get_bucket_acl(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    Ok(describe_acl(request.fetch_bucket(service).await?.acl))
}

pub async fn put_bucket_acl(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let change = BucketChange::SetAcl(parse_new_acl(service, request).await?);
    configure_bucket(service, request, change, StatusCode::OK).await
}

pub async fn get_object_acl(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let row = fetch_row(service, request).await?;
    Ok(add_version_id(describe_acl(row.value.attributes.acl), row.get_version_id()))
}

pub async fn put_object_acl(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let acl = parse_new_acl(service, request).await?;
    let written = service
        .objects
        .set_acl(request.context, create_version_write(service, request)?, acl)
        .await?;
    Ok(add_version_id(Response::default(), written.version_id))
}
