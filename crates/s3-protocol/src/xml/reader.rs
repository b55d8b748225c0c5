//! Parses a document into a tree, from which the caller must take every element.

use std::fmt::Display;
use std::str::FromStr;

use quick_xml::Reader;
use quick_xml::escape::EscapeError::InvalidCharRef;
use quick_xml::escape::ParseCharRefError::IllegalCharacter;
use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesDecl, BytesRef, BytesStart, Event};

use crate::{S3Error, S3Result, s3_error};

/// Holds a completion of 10,000 parts, and bounds the memory of a tree.
const MAX_ELEMENT_COUNT: usize = 100_000;
const MAX_DEPTH: usize = 16;

#[derive(Debug, Default)]
pub struct Element {
    name: String,
    /// All character data that is directly inside the element.
    text: String,
    children: Vec<Element>,
}

/// The children of an element that are not yet taken.
pub struct Children {
    parent_name: String,
    elements: Vec<Element>,
}

fn create_error(reason: impl Display) -> S3Error {
    s3_error!(MalformedXML, "The XML is invalid: {reason}.")
}

fn trim_whitespace(text: &str) -> &str {
    text.trim_matches([' ', '\t', '\r', '\n'])
}

fn check_declaration(declaration: &BytesDecl, document: &str) -> S3Result {
    let encoding = declaration.encoding().transpose().map_err(create_error)?;
    // ASCII means the same in every encoding that can declare itself in ASCII.
    if !document.is_ascii() && encoding.is_some_and(|name| !name.eq_ignore_ascii_case(b"utf-8")) {
        return Err(create_error("its encoding must be UTF-8"));
    }
    match &*declaration.version().map_err(create_error)? {
        b"1.0" => Ok(()),
        _ => Err(create_error("its version must be 1.0")),
    }
}

fn append_reference(text: &mut String, reference: &BytesRef) -> S3Result {
    let name = reference.decode().map_err(create_error)?;
    let character = match reference.resolve_char_ref() {
        // A key may contain NUL, like any other control character.
        Err(quick_xml::Error::Escape(InvalidCharRef(IllegalCharacter(0)))) => Some('\0'),
        result => result.map_err(create_error)?,
    };
    match (character, resolve_xml_entity(&name)) {
        (Some(character), _) => text.push(character),
        (None, Some(replacement)) => text.push_str(replacement),
        (None, None) => return Err(create_error(format_args!("&{name}; is undefined"))),
    }
    Ok(())
}

impl Element {
    /// The root must have one of `root_names`.
    pub fn parse(xml: &[u8], root_names: &[&str]) -> S3Result<Self> {
        let text = str::from_utf8(xml).map_err(|_| create_error("it is not UTF-8"))?;
        let mut reader = Reader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        reader.config_mut().check_comments = true;
        let mut ancestors = Vec::new();
        let mut current = Self { name: "the document".into(), ..Self::default() };
        let mut element_count = 0;
        loop {
            match reader.read_event().map_err(create_error)? {
                Event::Start(start) => {
                    element_count += 1;
                    if element_count > MAX_ELEMENT_COUNT || ancestors.len() == MAX_DEPTH {
                        return Err(create_error(format_args!(
                            "it exceeds {MAX_ELEMENT_COUNT} elements or {MAX_DEPTH} levels"
                        )));
                    }
                    ancestors.push(std::mem::replace(&mut current, Self::open(&start)?));
                }
                Event::End(_) => {
                    let parent = ancestors.pop().ok_or_else(|| create_error("a tag is extra"))?;
                    let child = std::mem::replace(&mut current, parent);
                    current.children.push(child);
                }
                Event::Text(text) => current.text += &text.xml10_content().map_err(create_error)?,
                Event::CData(text) => {
                    current.text += &text.xml10_content().map_err(create_error)?
                }
                Event::GeneralRef(reference) => append_reference(&mut current.text, &reference)?,
                Event::Decl(declaration) => check_declaration(&declaration, text)?,
                Event::Comment(_) | Event::PI(_) => {}
                Event::DocType(_) => return Err(create_error("a DTD is not allowed")),
                Event::Empty(_) => unreachable!("empty elements are expanded"),
                Event::Eof if ancestors.is_empty() => break,
                Event::Eof => return Err(create_error(format_args!("{} is open", current.name))),
            }
        }
        current.read_children(|roots| {
            let is_present = |name: &&&str| roots.has_element(name);
            roots.require_element(root_names.iter().find(is_present).unwrap_or(&root_names[0]))
        })
    }

    fn open(start: &BytesStart) -> S3Result<Self> {
        let name = String::from_utf8_lossy(start.name().as_ref()).into_owned();
        for attribute in start.attributes() {
            let key = attribute.map_err(create_error)?.key;
            // The type of an ACL's grantee also follows from its children.
            let is_grantee_type = name == "Grantee" && key.local_name().as_ref() == b"type";
            if key.as_namespace_binding().is_none() && !is_grantee_type {
                return Err(create_error(format_args!("{name} has an unknown attribute")));
            }
        }
        Ok(Self { name, ..Self::default() })
    }

    /// Fails if the element has children.
    pub fn into_text(self) -> S3Result<String> {
        match self.children.is_empty() {
            true => Ok(self.text),
            false => Err(create_error(format_args!("{} must contain only text", self.name))),
        }
    }

    /// Fails if the element has text, or a child that `read` does not take.
    pub fn read_children<T>(self, read: impl FnOnce(&mut Children) -> S3Result<T>) -> S3Result<T> {
        if !trim_whitespace(&self.text).is_empty() {
            return Err(create_error(format_args!("{} must contain only elements", self.name)));
        }
        let mut children = Children { parent_name: self.name, elements: self.children };
        let value = read(&mut children)?;
        match children.elements.first() {
            None => Ok(value),
            Some(Element { name, .. }) => {
                Err(create_error(format_args!("{name} is unknown in {}", children.parent_name)))
            }
        }
    }
}

impl Children {
    pub fn has_element(&self, name: &str) -> bool {
        self.elements.iter().any(|element| element.name == name)
    }

    pub fn take_all(&mut self, name: &str) -> impl ExactSizeIterator<Item = Element> + use<> {
        self.elements.extract_if(.., |element| element.name == name).collect::<Vec<_>>().into_iter()
    }

    /// Fails if the element is repeated.
    pub fn take_element(&mut self, name: &str) -> S3Result<Option<Element>> {
        let mut elements = self.elements.extract_if(.., |element| element.name == name);
        match (elements.next(), elements.next()) {
            (element, None) => Ok(element),
            _ => Err(create_error(format_args!("{name} is repeated in {}", self.parent_name))),
        }
    }

    pub fn require_element(&mut self, name: &str) -> S3Result<Element> {
        self.take_element(name)?
            .ok_or_else(|| create_error(format_args!("{} has no {name}", self.parent_name)))
    }

    pub fn take_text(&mut self, name: &str) -> S3Result<Option<String>> {
        self.take_element(name)?.map(Element::into_text).transpose()
    }

    pub fn require_text(&mut self, name: &str) -> S3Result<String> {
        self.require_element(name)?.into_text()
    }

    pub fn take_texts(&mut self, name: &str) -> S3Result<Vec<String>> {
        self.take_all(name).map(Element::into_text).collect()
    }

    /// Parses a number or a boolean, which may have surrounding whitespace and any case.
    pub fn take_value<T: FromStr>(&mut self, name: &str) -> S3Result<Option<T>> {
        let parse = |text: String| {
            let value = trim_whitespace(&text).to_ascii_lowercase().parse();
            value.map_err(|_| create_error(format_args!("{text:?} is not a valid {name}")))
        };
        self.take_text(name)?.map(parse).transpose()
    }

    /// Refuses the elements of a feature that is not supported.
    pub fn refuse_elements(&self, names: &[&str]) -> S3Result {
        match names.iter().find(|name| self.has_element(name)) {
            None => Ok(()),
            Some(name) => {
                Err(s3_error!(NotImplemented, "{name} in {} is not supported.", self.parent_name))
            }
        }
    }
}
