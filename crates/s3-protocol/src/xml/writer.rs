//! Writes a response document. All text is escaped.

use std::borrow::Cow;
use std::fmt::{Display, Write};

use bytes::Bytes;
use quick_xml::Writer;
use quick_xml::escape::partial_escape;
use quick_xml::events::{BytesEnd, BytesStart, BytesText, Event};

pub const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;
const NAMESPACE: &str = "http://s3.amazonaws.com/doc/2006-03-01/";

/// The declaration and one root element.
pub struct Document(Vec<u8>);

impl Document {
    pub fn create(root_name: &str, write_content: impl FnOnce(&mut XmlWriter)) -> Self {
        Self::create_root(root_name, &[("xmlns", NAMESPACE)], write_content)
    }

    pub fn create_without_namespace(
        root_name: &str,
        write_content: impl FnOnce(&mut XmlWriter),
    ) -> Self {
        Self::create_root(root_name, &[], write_content)
    }

    fn create_root(
        name: &str,
        attributes: &[(&str, &str)],
        write_content: impl FnOnce(&mut XmlWriter),
    ) -> Self {
        let mut bytes = Vec::with_capacity(512);
        bytes.extend_from_slice(DECLARATION.as_bytes());
        let mut xml = XmlWriter { writer: Writer::new(bytes), formatted_text: String::new() };
        xml.write_element_with_attributes(name, attributes, write_content);
        Self(xml.writer.into_inner())
    }

    pub fn into_bytes(self) -> Bytes {
        self.0.into()
    }

    /// The declaration and the start tag of any document that [`Self::create`] returns for
    /// `root_name`.
    pub fn format_opening(root_name: &str) -> Bytes {
        format!(r#"{DECLARATION}<{root_name} xmlns="{NAMESPACE}">"#).into()
    }
}

pub struct XmlWriter {
    writer: Writer<Vec<u8>>,
    /// Reused for each value.
    formatted_text: String,
}

/// A parser would reject a raw control character, or turn a carriage return into a line feed.
fn escape_text(text: &str) -> Cow<'_, str> {
    let is_control = |character: char| character < ' ' && !matches!(character, '\t' | '\n');
    let text = partial_escape(text);
    if !text.bytes().any(|byte| is_control(byte.into())) {
        return text;
    }
    let escape_character = |character| match is_control(character) {
        true => format!("&#x{:x};", u32::from(character)),
        false => character.into(),
    };
    text.chars().map(escape_character).collect()
}

fn write_event(writer: &mut Writer<Vec<u8>>, event: Event) {
    writer.write_event(event).expect("a Vec accepts every write");
}

impl XmlWriter {
    pub fn write_element(&mut self, name: &str, write_content: impl FnOnce(&mut Self)) {
        self.write_element_with_attributes(name, &[], write_content);
    }

    pub fn write_element_with_attributes(
        &mut self,
        name: &str,
        attributes: &[(&str, &str)],
        write_content: impl FnOnce(&mut Self),
    ) {
        let start = BytesStart::new(name).with_attributes(attributes.iter().copied());
        write_event(&mut self.writer, Event::Start(start));
        write_content(self);
        write_event(&mut self.writer, Event::End(BytesEnd::new(name)));
    }

    /// Writes character data into the current element.
    pub fn write_characters(&mut self, value: impl Display) {
        self.formatted_text.clear();
        write!(self.formatted_text, "{value}").expect("a String accepts every write");
        let text = BytesText::from_escaped(escape_text(&self.formatted_text));
        write_event(&mut self.writer, Event::Text(text));
    }

    /// Writes an element that contains only `value`.
    pub fn write_text(&mut self, name: &str, value: impl Display) {
        self.write_element(name, |xml| xml.write_characters(value));
    }

    /// Like [`Self::write_text`] for a value that the request named. Omits one for which an XML 1.0
    /// parser would refuse the document.
    pub fn write_echo(&mut self, name: &str, text: &str) {
        let is_valid =
            |character| matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..);
        self.write_texts(name, text.chars().all(is_valid).then_some(text));
    }

    /// Writes one element for each of `values`, which may be an `Option`.
    pub fn write_texts(&mut self, name: &str, values: impl IntoIterator<Item: Display>) {
        values.into_iter().for_each(|value| self.write_text(name, value));
    }
}
