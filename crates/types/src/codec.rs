//! The binary encoding of every message, record header and index row: `postcard`.
//!
//! It is positional. Enum variants may be appended; any other change needs a new format version.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, thiserror::Error)]
#[error("cannot decode {type_name}: {reason}")]
pub struct DecodeError {
    type_name: &'static str,
    reason: String,
}

impl From<DecodeError> for std::io::Error {
    fn from(error: DecodeError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_after(Vec::with_capacity(256), value)
}

/// Returns `prefix` followed by the encoding of `value`.
pub fn encode_after<T: Serialize + ?Sized, B: Extend<u8>>(mut prefix: B, value: &T) -> B {
    postcard::to_extend(value, &mut prefix).expect("every encoded sequence has a known length");
    prefix
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError {
        type_name: std::any::type_name::<T>(),
        reason: format!("{error:?}"),
    })
}
