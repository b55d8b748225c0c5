use groupstore_s3_protocol::xml::{Document, Element};
use groupstore_s3_protocol::{ErrorCode, S3Result};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const CHARACTERS: [char; 14] =
    ['<', '>', '&', '"', '\'', ']', ' ', '\t', '\n', '\r', '\0', '\x01', 'a', '📷'];

fn parse_key(xml: &[u8]) -> S3Result<String> {
    Element::parse(xml, &["Object"])?.read_children(|object| object.require_text("Key"))
}

fn generate_key(rng: &mut StdRng) -> String {
    (0..rng.random_range(0..12)).map(|_| CHARACTERS.choose(rng).unwrap()).collect()
}

#[test]
fn written_text_reads_back_unchanged() {
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..2000 {
        let key = generate_key(&mut rng);
        let document = Document::create("Object", |xml| xml.write_text("Key", &key));
        assert_eq!(parse_key(&document.into_bytes()).unwrap(), key);
    }
}

#[test]
fn every_spelling_of_a_text_reads_the_same() {
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..2000 {
        let key = generate_key(&mut rng);
        let spell_character = |character: char| match rng.random_range(0..4) {
            0 if character != '\r' => format!("<![CDATA[{character}]]>"),
            1 if !"<>&\r".contains(character) => format!("{character}<!-- <Key> --><?a b?>"),
            2 => format!("&#{};", u32::from(character)),
            _ => format!("&#x{:X};", u32::from(character)),
        };
        let text: String = key.chars().map(spell_character).collect();
        let xml =
            format!("\u{feff}<?xml version='1.0'?>\n<Object>\n <Key>{text}</Key>\n</Object>\n");
        assert_eq!(parse_key(xml.as_bytes()).unwrap(), key, "{xml}");
    }
}

#[test]
fn line_endings_are_normalized() {
    let xml = b"<Object><Key>a\r\nb\rc<![CDATA[\r\n]]>&#xD;</Key></Object>";
    assert_eq!(parse_key(xml).unwrap(), "a\nb\nc\n\r");
}

#[test]
fn content_that_is_not_understood_is_refused() {
    let deep_xml = "<Object>".repeat(100_000);
    for xml in [
        "",
        "<Other><Key>a</Key></Other>",
        "<Object><Key>a</Key>",
        "<Object><Key>a</key></Object>",
        "<Object><Key>a</Key></Object><Object><Key>b</Key></Object>",
        "<Object><Key>a</Key></Object>text",
        "<Object>text<Key>a</Key></Object>",
        "<Object><Key>a</Key><Key>b</Key></Object>",
        "<Object><Key>a</Key><ETag>b</ETag></Object>",
        "<Object><Key>a<b/></Key></Object>",
        "<Object><Key xsi:nil='true'/></Object>",
        "<Object><Key>a&b</Key></Object>",
        "<Object><Key>&key;</Key></Object>",
        "<Object><Key>&#xD800;</Key></Object>",
        "<!DOCTYPE Object [<!ENTITY amp 'a'>]><Object><Key>&amp;</Key></Object>",
        "<?xml version='1.1'?><Object><Key>a</Key></Object>",
        "<?xml version='1.0' encoding='ISO-8859-1'?><Object><Key>é</Key></Object>",
        &deep_xml,
    ] {
        let code = parse_key(xml.as_bytes()).map_err(|error| error.code());
        assert_eq!(code, Err(ErrorCode::MalformedXML), "{xml:.100}");
    }
}
