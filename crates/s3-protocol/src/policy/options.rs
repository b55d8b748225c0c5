//! The parts of a request that need a permission beside that of its operation, as on AWS.

use groupstore_types::object::Condition;

use crate::Operation;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RequestOption {
    /// A new object gets an ACL other than `private`.
    SetObjectAcl,
    /// A new object gets tags, from the request or from the source of a copy.
    SetObjectTags,
    /// The response counts an object's tags, or a copy takes them from its source.
    ReadObjectTags,
    /// A condition of a write or a deletion confirms an object's ETag, size or time.
    CompareObject,
    /// The response tells that a key is absent.
    RevealAbsence,
    /// CreateBucket sets the ACL of a bucket that may exist already.
    SetBucketAcl,
    /// CreateBucket sets the tags of a bucket that may exist already.
    SetBucketTags,
}

impl RequestOption {
    /// The operation whose permission the option needs.
    pub fn get_implied_operation(self) -> Operation {
        match self {
            Self::SetObjectAcl => Operation::PutObjectAcl,
            Self::SetObjectTags => Operation::PutObjectTagging,
            Self::ReadObjectTags => Operation::GetObjectTagging,
            Self::CompareObject => Operation::GetObject,
            Self::RevealAbsence => Operation::ListObjects,
            Self::SetBucketAcl => Operation::PutBucketAcl,
            Self::SetBucketTags => Operation::PutBucketTagging,
        }
    }

    /// The option that `conditions` of a write or a deletion amount to.
    pub fn find_in_conditions(conditions: &[Condition]) -> Option<Self> {
        let is_comparison = |condition: &Condition| match condition {
            Condition::Absent
            | Condition::Exists
            | Condition::SourceUnchanged(_)
            | Condition::PreferredVersion(_) => false,
            Condition::ETag(_)
            | Condition::OtherETag(_)
            | Condition::Size(_)
            | Condition::ModifiedUnixSeconds(_) => true,
        };
        conditions.iter().any(is_comparison).then_some(Self::CompareObject)
    }
}
