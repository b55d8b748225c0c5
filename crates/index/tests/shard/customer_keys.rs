use groupstore_index::protocol::{Mutation, Query, Receipt, Rejection, UploadParts};
use groupstore_index::rows::{CustomerKeyCheck, ObjectRow, ObjectValue};

use crate::{Shard, create_object_key};

const CHECK: CustomerKeyCheck = CustomerKeyCheck { salt: [1; 16], verifier: [2; 16] };

#[test]
fn object_keeps_its_key_check_and_refuses_a_copy_in_place() {
    let mut shard = Shard::default();
    let value = ObjectValue { customer_key_check: Some(CHECK), ..Default::default() };
    shard.mutate_object(1, Mutation::Put(value.clone().into())).unwrap();
    shard.mutate_object(2, Mutation::SetTags(Vec::new())).unwrap();
    let copy = Mutation::ReplaceAttributes { headers: None, tags: None, acl: Default::default() };
    assert_eq!(shard.mutate_object(3, copy), Err(Rejection::CustomerKeyRequired));
    let row: Result<ObjectRow, Rejection> = shard.run_query(Query::GetObject(create_object_key()));
    assert_eq!(row.unwrap().value, value);
    // The refusal is not recorded, so the same request can rewrite the bytes instead.
    shard.mutate_object(3, Mutation::Put(value.into())).unwrap();
}

#[test]
fn upload_keeps_its_key_check() {
    let mut shard = Shard::default();
    let mutation = Mutation::CreateEncryptedUpload {
        attributes: Default::default(),
        checksum_scheme: None,
        customer_key_check: CHECK,
    };
    let Ok(Receipt::UploadCreated(upload_id)) = shard.mutate_object(1, mutation) else {
        panic!("the upload was not created");
    };
    let object = create_object_key();
    let parts: Result<UploadParts, Rejection> =
        shard.run_query(Query::GetUpload { object, upload_id, first_part_number: 0, max_parts: 0 });
    assert_eq!(parts.unwrap().upload.summary.customer_key_check, Some(CHECK));
}
