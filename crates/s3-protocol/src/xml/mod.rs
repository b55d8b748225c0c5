//! XML documents, on `quick-xml`.
//!
//! Invariant: a request is understood whole or refused. No element, attribute or text is skipped,
//! because what is dropped from a filter or a condition widens a deletion.
//!
//! Keys may contain control characters, which XML 1.0 lacks. As on AWS, they are accepted, and
//! written as character references.

mod reader;
mod writer;

pub use reader::{Children, Element};
pub use writer::{DECLARATION, Document, XmlWriter};
