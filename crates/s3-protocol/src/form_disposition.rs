//! The `Content-Disposition` header of a form's field.
//!
//! Invariant: a name is returned whole or not at all, so two files never get one key through a name
//! that was cut short or could not be decoded.

use percent_encoding::percent_decode;

/// A name is `None` if it is absent or is not UTF-8.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Disposition {
    pub field_name: Option<String>,
    /// Without its directory, and never empty.
    pub file_name: Option<String>,
}

struct Parameter<'a> {
    name: &'a [u8],
    value: Vec<u8>,
}

/// Returns the bytes before the first `separator`, and leaves those after it in `input`.
fn take_until<'a>(input: &mut &'a [u8], separator: u8) -> &'a [u8] {
    let mut parts = input.splitn(2, |byte| *byte == separator);
    let taken = parts.next().unwrap_or_default();
    *input = parts.next().unwrap_or_default();
    taken
}

/// `input` follows the opening quote. A backslash escapes only a quote, because browsers do not
/// escape those of a Windows path.
fn take_quoted_value(input: &mut &[u8]) -> Option<Vec<u8>> {
    let mut value = Vec::new();
    loop {
        match *input {
            [b'"', remainder @ ..] => {
                *input = remainder;
                return take_until(input, b';').trim_ascii().is_empty().then_some(value);
            }
            [b'\\', byte @ b'"', remainder @ ..] | [byte, remainder @ ..] => {
                value.push(*byte);
                *input = remainder;
            }
            [] => return None,
        }
    }
}

fn take_parameter<'a>(input: &mut &'a [u8]) -> Option<Parameter<'a>> {
    let name = take_until(input, b'=').trim_ascii();
    let value = match input.trim_ascii_start() {
        // A name without a value follows an unquoted value that has a semicolon.
        _ if name.contains(&b';') => return None,
        [b'"', remainder @ ..] => {
            *input = remainder;
            take_quoted_value(input)?
        }
        _ => take_until(input, b';').trim_ascii().to_vec(),
    };
    Some(Parameter { name, value })
}

/// Decodes `CHARSET'LANGUAGE'TEXT` of RFC 8187.
fn decode_extended_value(mut value: &[u8]) -> Option<String> {
    let charset = take_until(&mut value, b'\'').to_ascii_lowercase();
    let _language = take_until(&mut value, b'\'');
    match &charset[..] {
        b"utf-8" => String::from_utf8(percent_decode(value).collect()).ok(),
        b"iso-8859-1" => Some(percent_decode(value).map(char::from).collect()),
        _ => None,
    }
}

impl Disposition {
    /// Returns `None` if `header` is malformed. `filename*` takes precedence over `filename`.
    pub fn parse(mut header: &[u8]) -> Option<Self> {
        let _disposition_type = take_until(&mut header, b';');
        let mut disposition = Self::default();
        let mut extended_name = None;
        while !header.trim_ascii().is_empty() {
            if !header.contains(&b'=') {
                return None;
            }
            let Parameter { name, value } = take_parameter(&mut header)?;
            match &name.to_ascii_lowercase()[..] {
                b"name" => disposition.field_name = String::from_utf8(value).ok(),
                b"filename" => disposition.file_name = String::from_utf8(value).ok(),
                b"filename*" => extended_name = Some(decode_extended_value(&value)),
                _ => {}
            }
        }
        let path = extended_name.unwrap_or(disposition.file_name);
        let file_name = path.as_deref().and_then(|path| path.rsplit(['/', '\\']).next());
        disposition.file_name = file_name.filter(|name| !name.is_empty()).map(String::from);
        Some(disposition)
    }
}

#[cfg(test)]
#[test]
fn file_name_is_whole_or_absent() {
    let parse_parameters = |parameters: &[u8]| {
        Disposition::parse(&[b"form-data; name=\"file\"; ", parameters].concat())
    };
    for (parameters, expected) in [
        (&br#"filename="a b; c=d.jpg""#[..], Some("a b; c=d.jpg")),
        (br#"FileName = "a\"b.jpg" ;"#, Some("a\"b.jpg")),
        (br#"filename="C:\photos\a.jpg""#, Some("a.jpg")),
        (b"filename=a b.jpg", Some("a b.jpg")),
        (b"filename*=UTF-8''caf%C3%A9.jpg; filename=\"caf?.jpg\"", Some("café.jpg")),
        (b"filename*=iso-8859-1'fr'caf%E9.jpg", Some("café.jpg")),
        (b"filename=\"caf?.jpg\"; filename*=UTF-8''caf%E9.jpg", None),
        (b"filename=\"caf\xe9.jpg\"", None),
        (b"filename=\"photos/\"", None),
        (b"", None),
    ] {
        let expected =
            Disposition { field_name: Some("file".into()), file_name: expected.map(String::from) };
        assert_eq!(parse_parameters(parameters), Some(expected), "{}", parameters.escape_ascii());
    }
    for parameters in
        [r#"filename="a"#, r#"filename="a"b.jpg""#, "filename=a;b", "filename=a;b;c=d"]
    {
        assert_eq!(parse_parameters(parameters.as_bytes()), None, "{parameters}");
    }
}
