//! Describes the access that a restore brings back: revocations since the backup are undone.

use groupstore_controller::catalog::Bucket;
use groupstore_recovery::BackupCatalog;
use groupstore_runtime::Environment;
use groupstore_s3_protocol::policy::Policy;
use groupstore_types::object::CannedAcl;

/// Returns the ways in which the bucket admits anonymous clients.
fn list_public_grants(bucket: &Bucket) -> Vec<&'static str> {
    let block = bucket.settings.public_access.get_block().unwrap_or_default();
    let mut grants = Vec::new();
    if !block.restricts_public_buckets {
        match bucket.settings.policy.as_ref().map(|json| Policy::parse(json, &bucket.name)) {
            Some(Ok(policy)) if policy.is_public() => grants.push("its policy"),
            Some(Err(_)) => grants.push("possibly its policy, which this release cannot parse"),
            _ => {}
        }
    }
    if !block.ignores_public_acls {
        grants.extend((bucket.acl != CannedAcl::Private).then_some("its ACL"));
        grants.push("any public ACLs of its objects");
    }
    grants
}

/// Prints no secret key.
pub fn print_restored_access(catalog: &BackupCatalog, environment: &Environment) {
    println!("These access keys will be valid, even if they were revoked since the backup:");
    for key in catalog.keys.iter().filter(|key| !key.is_expired(environment)) {
        let access_key = &key.credential.access_key;
        println!("  access_key={access_key:?} name={:?} is_admin={}", key.name, key.is_admin);
    }
    let mut lines = Vec::new();
    for bucket in &catalog.buckets {
        let grants = list_public_grants(bucket);
        if !grants.is_empty() {
            lines.push(format!("  bucket={} through {}", bucket.name, grants.join(", and ")));
        }
    }
    match lines.is_empty() {
        true => println!("No bucket will be public."),
        false => println!("These buckets will be public:\n{}", lines.join("\n")),
    }
    // A policy that is not public can still admit other keys, or anonymous clients of some networks.
    let mut policies = (catalog.buckets.iter())
        .filter_map(|bucket| Some((&bucket.name, bucket.settings.policy.as_ref()?)))
        .peekable();
    if policies.peek().is_some() {
        println!("These policies will grant access, even if they were changed since the backup:");
    }
    for (name, policy) in policies {
        println!("  bucket={name} policy={}", policy.replace(char::is_control, " "));
    }
}
