//! A request's query parameters, decoded once.

use std::borrow::Cow;
use std::str::FromStr;

use percent_encoding::percent_decode_str;

use crate::{S3Result, s3_error};

/// Bounds the memory of a parsed query. A presigned URL can hold as many headers as a head, and its signature.
const MAX_PARAMETER_COUNT: usize = 128;

pub struct Parameter<'a> {
    pub name: Cow<'a, str>,
    pub value: Cow<'a, [u8]>,
}

#[derive(Default)]
pub struct Query<'a>(Vec<Parameter<'a>>);

/// Decodes percent-encoding, and a plus sign as a space.
pub(crate) fn decode_component(text: &str) -> Cow<'_, [u8]> {
    match text.contains('+') {
        true => percent_decode_str(&text.replace('+', " ")).collect(),
        false => percent_decode_str(text).into(),
    }
}

pub(crate) fn decode_utf8(bytes: Cow<[u8]>) -> Option<Cow<str>> {
    match bytes {
        Cow::Borrowed(bytes) => str::from_utf8(bytes).ok().map(Cow::from),
        Cow::Owned(bytes) => String::from_utf8(bytes).ok().map(Cow::from),
    }
}

impl<'a> Query<'a> {
    pub fn parse(text: &'a str) -> S3Result<Self> {
        let parse_parameter = |pair: &'a str| {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            let name = decode_utf8(decode_component(name))
                .ok_or_else(|| s3_error!(InvalidURI, "A parameter's name is not UTF-8."))?;
            Ok(Parameter { name, value: decode_component(value) })
        };
        let pairs = text.split('&').filter(|pair| !pair.is_empty());
        if pairs.clone().nth(MAX_PARAMETER_COUNT).is_some() {
            Err(s3_error!(InvalidURI, "The query exceeds {MAX_PARAMETER_COUNT} parameters."))?;
        }
        pairs.map(parse_parameter).collect::<S3Result<_>>().map(Self)
    }

    /// A copy that outlives the request's head.
    pub fn to_static(&self) -> Query<'static> {
        let copy_parameter = |Parameter { name, value }: &Parameter| Parameter {
            name: name.to_string().into(),
            value: value.to_vec().into(),
        };
        Query(self.0.iter().map(copy_parameter).collect())
    }

    /// In the order of the request.
    pub fn list_parameters(&self) -> &[Parameter<'a>] {
        &self.0
    }

    pub fn has_parameter(&self, name: &str) -> bool {
        self.0.iter().any(|parameter| parameter.name == name)
    }

    /// Fails if the parameter has two different values, because a signature ignores their order.
    pub fn find_bytes(&self, is_name: impl Fn(&str) -> bool) -> S3Result<Option<&[u8]>> {
        let mut parameters = self.0.iter().filter(|parameter| is_name(&parameter.name));
        let Some(Parameter { name, value }) = parameters.next() else { return Ok(None) };
        match parameters.all(|other| other.value == *value) {
            true => Ok(Some(value)),
            false => Err(s3_error!(InvalidArgument, "The parameter {name} has several values.")),
        }
    }

    pub fn find_text(&self, name: &str) -> S3Result<Option<&str>> {
        let text = self.find_bytes(|candidate| candidate == name)?.map(str::from_utf8).transpose();
        text.map_err(|_| s3_error!(InvalidArgument, "The parameter {name} is not UTF-8."))
    }

    /// An absent parameter reads as empty.
    pub fn get_text(&self, name: &str) -> S3Result<&str> {
        Ok(self.find_text(name)?.unwrap_or_default())
    }

    /// An empty parameter reads as absent.
    pub fn parse_value<T: FromStr>(&self, name: &str) -> S3Result<Option<T>> {
        let text = self.get_text(name)?;
        let value = (!text.is_empty()).then(|| text.to_ascii_lowercase().parse()).transpose();
        value.map_err(|_| s3_error!(InvalidArgument, "{text:?} is not a valid {name}."))
    }
}
