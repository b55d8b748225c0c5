//! Seeded fuzzing of the frame parser.

use std::io;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::AsyncWriteExt;

use super::*;
use crate::reader::FrameReader;

/// The envelope, encoded header and payload of a frame.
type Message = (Envelope, Vec<u8>, Vec<u8>);

fn generate_bytes(random: &mut StdRng) -> Vec<u8> {
    let length_bit_count = random.random_range(0..16);
    let mut bytes = vec![0; random.random_range(0..1usize << length_bit_count)];
    random.fill(&mut bytes[..]);
    bytes
}

/// Returns random messages and their concatenated frames.
fn generate_stream(random: &mut StdRng) -> (Vec<Message>, Vec<u8>) {
    let mut messages = Vec::new();
    let mut stream = Vec::new();
    for _ in 0..random.random_range(1..12) {
        let mut envelope = Envelope::new(random.random(), random.random(), random.random());
        envelope.trace_id = NonZeroU64::new(random.random_range(0..3)).map(TraceId);
        envelope.transport = Transport::ALL[random.random_range(0..3)];
        let header = generate_bytes(random);
        let payload = generate_bytes(random);
        let mut head = Vec::new();
        encode_head(&mut head, envelope, &header, payload.len());
        assert_eq!(find_frame_length(&head), Some(head.len() + payload.len()));
        stream.extend(head.iter().chain(&payload));
        messages.push((envelope, codec::encode(&header), payload));
    }
    (messages, stream)
}

/// Parses `stream`, delivered in reads of a random length, up to the first error.
async fn parse_stream(stream: &[u8], random: &mut StdRng) -> (Vec<Message>, io::ErrorKind) {
    let (mut writer, reader) = tokio::io::duplex(7 << random.random_range(0..14));
    let mut reader = FrameReader::new(reader, None);
    let parse = async move {
        let mut messages = Vec::new();
        loop {
            let read_frame = async {
                let head = reader.read_head().await?;
                let payload = reader.read_payload(&head).await?;
                io::Result::Ok((head.envelope, head.header.into(), payload.into()))
            };
            match read_frame.await {
                Ok(message) => messages.push(message),
                Err(error) => return (messages, error.kind()),
            }
        }
    };
    tokio::join!(parse, async move { writer.write_all(stream).await }).0
}

#[tokio::test]
async fn any_segmentation_yields_the_same_frames_and_truncation_a_prefix() {
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (expected, stream) = generate_stream(random);
        assert!(parse_stream(&stream, random).await.0 == expected, "seed={seed}");
        let (parsed, error) =
            parse_stream(&stream[..random.random_range(0..stream.len())], random).await;
        assert!(parsed.len() < expected.len() && expected.starts_with(&parsed), "seed={seed}");
        assert_eq!(error, io::ErrorKind::UnexpectedEof, "seed={seed}");
    }
}

#[tokio::test]
async fn corrupt_head_is_never_delivered() {
    for seed in 0..1000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (expected, valid_stream) = generate_stream(random);
        let (messages, mut stream) = generate_stream(random);
        let header_length = if random.random() { messages[0].1.len() } else { 0 };
        stream[random.random_range(0..PREFIX_LENGTH + header_length)] ^=
            random.random_range(1..=255);
        assert_eq!(find_frame_length(&stream), None, "seed={seed}");
        let (parsed, _) = parse_stream(&[valid_stream, stream].concat(), random).await;
        assert!(parsed == expected, "seed={seed}");
    }
}

#[tokio::test]
async fn oversized_frame_is_refused_before_it_is_read() {
    let prefix = [&[0xff; PREFIX_LENGTH - 1][..], &[Transport::Encrypted as u8]].concat();
    let result = parse_stream(&prefix, &mut StdRng::seed_from_u64(0)).await;
    assert_eq!(result, (Vec::new(), io::ErrorKind::InvalidData));
}
