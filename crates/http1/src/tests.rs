use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http::StatusCode;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{Instant, sleep};

use super::*;
use groupstore_types::read_body;

const NEXT_REQUEST: &str = "GET /next HTTP/1.1\r\nHost: a\r\n\r\n";

fn create_response(status: StatusCode, body: impl Into<Bytes>) -> Response {
    http::Response::builder().status(status).body(ResponseBody::Whole(body.into())).unwrap()
}

/// Answers with the path and the body, unless the path names another behavior.
async fn handle_request(path: &str, mut body: RequestBody<'_>) -> Response {
    let mut echo = path.as_bytes().to_vec();
    match path {
        "/refused" => create_response(StatusCode::SERVICE_UNAVAILABLE, ""),
        "/short" => {
            let segments = stream::iter([Ok(Bytes::from(echo))]).boxed();
            Response::new(ResponseBody::Streamed { length: 100, segments })
        }
        "/chunked" => {
            let chunks = ["a", "", "0123456789"].map(|chunk| Ok(Bytes::from(chunk)));
            Response::new(ResponseBody::Chunked(stream::iter(chunks).boxed()))
        }
        "/slow" => {
            sleep(Duration::from_secs(5)).await;
            create_response(StatusCode::OK, echo)
        }
        _ => loop {
            match read_body(&mut body, &mut echo, 3000).await {
                Ok(0) if path == "/pending" => std::future::pending().await,
                Ok(0) => break create_response(StatusCode::OK, echo),
                Ok(_) => {}
                Err(_) => break create_response(StatusCode::BAD_REQUEST, ""),
            }
        },
    }
}

async fn serve_connection(mut connection: Connection) -> Option<()> {
    while connection.wait_for_request().await {
        let response = match connection.read_head().await {
            Ok(head) => {
                let uri = head?.uri;
                let handler = pin!(handle_request(uri.path(), connection.open_body()));
                connection.cancel_on_disconnect(handler).await?
            }
            Err(error) => create_response(error.get_status(), ""),
        };
        if !connection.send_response(response, false).await.ok()? {
            break;
        }
        connection.discard_unread_body().await.ok()?;
    }
    connection.close().await.ok()
}

/// At most `window_length` bytes pass at a time.
fn connect_client(window_length: usize, slot: Option<Slot>) -> DuplexStream {
    let (client, server) = duplex(window_length);
    tokio::spawn(serve_connection(Connection::new(Transport::InMemory(server), slot)));
    client
}

/// Sends `input`, closes once the server is idle, and returns all that the server sent.
async fn exchange_bytes(input: &[u8], window_length: usize) -> String {
    let (mut reader, mut writer) = tokio::io::split(connect_client(window_length, None));
    let send = async {
        drop(writer.write_all(input).await);
        sleep(Duration::from_secs(1)).await;
        writer.shutdown().await.unwrap();
    };
    let mut output = Vec::new();
    tokio::join!(send, reader.read_to_end(&mut output)).1.unwrap();
    output.into_iter().map(|byte| if byte.is_ascii() { byte.into() } else { '?' }).collect()
}

/// Returns `STATUS BODY` for each response. Panics unless `output` consists of whole responses.
fn summarize_responses(mut output: &str) -> Vec<String> {
    let mut summaries = Vec::new();
    while !output.is_empty() {
        let (head, rest) =
            output.strip_prefix("HTTP/1.1 ").unwrap().split_once("\r\n\r\n").unwrap();
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let body;
        (body, output) = rest.split_at(length.map_or(0, |length| length.parse().unwrap()));
        summaries.push(format!("{} {body}", &head[..3]));
    }
    summaries
}

/// Sends `request` and then [`NEXT_REQUEST`], both bytewise and at once.
async fn check_exchange(request: &str, expected: &[&str]) {
    for window_length in [1 + request.len() / 1000, 1 << 20] {
        let output =
            exchange_bytes([request, NEXT_REQUEST].concat().as_bytes(), window_length).await;
        assert_eq!(summarize_responses(&output), expected, "request={request:.200}");
    }
}

#[tokio::test(start_paused = true)]
async fn ambiguous_head_is_refused_and_ends_the_connection() {
    for headers in [
        "Content-Length: 5\r\nTransfer-Encoding: chunked",
        "Content-Length: 5\r\nContent-Length: 5",
        "Content-Length: 5, 5",
        "Content-Length: +5",
        "Content-Length: -5",
        "Content-Length:",
        "Content-Length: 18446744073709551616",
        "Content-Length : 5",
        "Transfer-Encoding: gzip, chunked",
        "Transfer-Encoding: identity",
        "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked",
        "Transfer-Encoding:\r\n chunked",
        "Host: b",
        "Name: a\nContent-Length: 5",
        "Name: a\rContent-Length: 5",
    ] {
        check_exchange(
            &format!("PUT / HTTP/1.1\r\nHost: a\r\n{headers}\r\n\r\n0\r\n\r\n"),
            &["400 "],
        )
        .await;
    }
    check_exchange("GET / HTTP/1.1\r\n\r\n", &["400 "]).await;
    check_exchange("PUT / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n", &["400 "]).await;
    for headers in [format!("Name: {}\r\n", "a".repeat(32 << 10)), "Name: a\r\n".repeat(100)] {
        check_exchange(&format!("GET / HTTP/1.1\r\nHost: a\r\n{headers}\r\n"), &["431 "]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn malformed_chunk_ends_the_connection() {
    let head = "PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: Chunked\r\n\r\n";
    let valid = format!("{head}1;a=b\r\nx\r\n00A \t;c\r\n0123456789\r\n0\r\nName: a\r\n\r\n");
    check_exchange(&valid, &["200 /x0123456789", "200 /next"]).await;
    for chunks in [
        "1\nx\r\n",
        "1\r\nx\n",
        "1\r\nxy\r\n",
        "1;a\rb\r\nx\r\n",
        "+1\r\nx\r\n",
        "0x1\r\nx\r\n",
        " 1\r\nx\r\n",
        "1 \r\nx\r\n",
        " ;a\r\n",
        "\r\n",
        "10000000000000001\r\nx\r\n",
        &format!("1;{}\r\nx\r\n", "a".repeat(1024)),
        &format!("0\r\n{}", "Name: a\r\n".repeat(16)),
    ] {
        check_exchange(&format!("{head}{chunks}0\r\n\r\n"), &["400 "]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn connection_is_reused_only_if_the_next_request_is_unambiguous() {
    // Each body is itself a request, which must never be served.
    let length = format!("Content-Length: {}", NEXT_REQUEST.len());
    let echo = &*format!("200 /{NEXT_REQUEST}");
    for (head, expected) in [
        (format!("/refused HTTP/1.1\r\nHost: a\r\n{length}"), &["503 ", "200 /next"][..]),
        (format!("/refused HTTP/1.1\r\nHost: a\r\n{length}\r\nExpect: 100-continue"), &["503 "]),
        ("/refused HTTP/1.1\r\nHost: a\r\nContent-Length: 20000000".into(), &["503 "]),
        ("/refused HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked".into(), &["503 "]),
        (
            format!("/ HTTP/1.1\r\nHost: a\r\n{length}\r\nExpect: 100-Continue"),
            &["100 ", echo, "200 /next"],
        ),
        (format!("/ HTTP/1.1\r\nHost: a\r\n{length}\r\nConnection: TE, Close"), &[echo]),
        (format!("/ HTTP/1.0\r\n{length}\r\nExpect: 100-continue"), &[echo]),
        ("/ HTTP/1.1\r\nHost: a\r\nContent-Length: 1000".into(), &["400 "]),
        (format!("/short HTTP/1.1\r\nHost: a\r\n{length}"), &[]),
    ] {
        check_exchange(&format!("PUT {head}\r\n\r\n{NEXT_REQUEST}"), expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn head_response_has_a_length_and_no_body() {
    let output = exchange_bytes(
        b"HEAD /abc HTTP/1.1\r\nHost: a\r\n\r\nHEAD /short HTTP/1.1\r\nHost: a\r\n\r\n",
        99,
    )
    .await;
    let heads: Vec<_> = output.split("\r\n\r\n").collect();
    assert!(heads[0].contains("content-length: 4\r\n") && heads[1].starts_with("HTTP/1.1 200"));
    assert!(heads[1].contains("content-length: 100\r\n") && heads[2].is_empty());
}

#[tokio::test(start_paused = true)]
async fn disconnection_cancels_the_handler() {
    let slots = SlotTable::new(1);
    let mut client = connect_client(100, Some(slots.acquire_slot().await));
    client
        .write_all(b"PUT /pending HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx")
        .await
        .unwrap();
    drop(client);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(slots.count_free_slots(), 1);
}

#[tokio::test(start_paused = true)]
async fn half_closed_client_gets_its_answer() {
    check_exchange("GET /slow HTTP/1.1\r\nHost: a\r\n\r\n", &["200 /slow", "200 /next"]).await;
    check_exchange("DELETE /slow HTTP/1.1\r\nHost: a\r\n\r\n", &["100 ", "200 /slow", "200 /next"])
        .await;
}

#[tokio::test(start_paused = true)]
async fn empty_body_gets_100_continue_even_if_it_is_refused() {
    for (path, expected) in [("/", "200 /"), ("/refused", "503 ")] {
        let request = format!(
            "PUT {path} HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\nExpect: 100-continue\r\n\r\n"
        );
        check_exchange(&request, &["100 ", expected, "200 /next"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn body_of_unknown_length_is_chunked_only_in_http_11() {
    let output = exchange_bytes(b"PUT /chunked HTTP/1.1\r\nHost: a\r\n\r\n", 7).await;
    assert!(output.contains("transfer-encoding: chunked\r\n") && !output.contains("close"));
    assert!(output.ends_with("\r\n\r\n1\r\na\r\na\r\n0123456789\r\n0\r\n\r\n"), "{output}");
    let output = exchange_bytes(b"PUT /chunked HTTP/1.0\r\n\r\n", 7).await;
    assert!(output.contains("connection: close\r\n") && !output.contains("chunked"));
    assert!(output.ends_with("\r\n\r\na0123456789"), "{output}");
}

#[tokio::test(start_paused = true)]
async fn only_a_wait_for_the_client_expires() {
    let slots = SlotTable::new(1);
    for (input, expected_kind) in [
        ("", Some(WaitKind::Idle)),
        ("PUT", Some(WaitKind::Head)),
        ("PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n", Some(WaitKind::BodyStart)),
        ("PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nx", Some(WaitKind::Body)),
        ("PUT /refused HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nx", Some(WaitKind::Discard)),
        (&NEXT_REQUEST.repeat(5), Some(WaitKind::Response)),
        ("GET /pending HTTP/1.1\r\nHost: a\r\n\r\n", None),
    ] {
        let mut client = connect_client(300, Some(slots.acquire_slot().await));
        client.write_all(input.as_bytes()).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let mut wait = None;
        slots.expire_waits(Instant::now(), |kind, duration| {
            wait.replace((kind, duration)).is_none()
        });
        assert_eq!(wait, expected_kind.map(|kind| (kind, Duration::from_secs(1))));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(slots.count_free_slots(), usize::from(wait.is_some()), "input={input:?}");
    }
}

/// Returns pipelined requests and the summaries of their responses.
fn generate_requests(random: &mut StdRng) -> (String, Vec<String>) {
    let generate_request = |index| {
        let pieces: Vec<_> = (0..random.random_range(0..4))
            .map(|_| NEXT_REQUEST.repeat(200)[..1 << random.random_range(0..13)].to_owned())
            .collect();
        let body = pieces.concat();
        let chunks = pieces.iter().map(|piece| format!("{:x}\r\n{piece}\r\n", piece.len()));
        let chunks = chunks.collect::<String>();
        let plain = format!("Content-Length: {}\r\n\r\n{body}", body.len());
        let framed = match random.random_range(0..3) {
            0 => return (format!("PUT /refused HTTP/1.1\r\nHost: a\r\n{plain}"), "503 ".into()),
            1 => format!("Transfer-Encoding: chunked\r\n\r\n{chunks}0\r\n\r\n"),
            _ => plain,
        };
        (format!("PUT /{index} HTTP/1.1\r\nHost: a\r\n{framed}"), format!("200 /{index}{body}"))
    };
    (0..4).map(generate_request).collect()
}

#[tokio::test(start_paused = true)]
async fn random_requests_get_the_same_responses_at_any_segmentation() {
    for seed in 0..1000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (input, expected) = generate_requests(random);
        let mut input = input.into_bytes();
        let window_length = 3 << random.random_range(0..13);
        let output = exchange_bytes(&input, window_length).await;
        assert_eq!(summarize_responses(&output), expected, "seed={seed}");

        for _ in 0..random.random_range(1..4) {
            let index = random.random_range(0..input.len()) >> random.random_range(0..8);
            let bytes = [b'\r', b'\n', b' ', b';', b'f', b'0', random.random()];
            input[index] = bytes[random.random_range(0..bytes.len())];
        }
        let expected = summarize_responses(&exchange_bytes(&input, 1 << 20).await);
        let output = exchange_bytes(&input, window_length).await;
        assert_eq!(summarize_responses(&output), expected, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn abandoned_body_is_drained_only_until_a_turn_is_refused() {
    const TURN_LENGTH: usize = 512 << 10;
    const WINDOW_LENGTH: usize = 4096;
    for granted_turn_count in [0, 2] {
        let (mut client, server) = duplex(WINDOW_LENGTH);
        let mut connection = Connection::new(Transport::InMemory(server), None);
        // Without `abandon_body`, a body of this length would keep the connection.
        client.write_all(b"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n").await.unwrap();
        connection.read_head().await.unwrap().unwrap();
        connection.abandon_body();
        let response = create_response(StatusCode::SERVICE_UNAVAILABLE, "");
        assert!(!connection.send_response(response, false).await.unwrap());

        let mut turns = 0..granted_turn_count;
        let close = connection.close_with_pacing(|| std::future::ready(turns.next().is_some()));
        let send = async {
            let mut output = String::new();
            client.read_to_string(&mut output).await.unwrap();
            assert_eq!(summarize_responses(&output), ["503 "]);
            let mut sent_length = 0;
            while sent_length < 8 * TURN_LENGTH
                && let Ok(length) = client.write(&[0; WINDOW_LENGTH]).await
            {
                sent_length += length;
            }
            sent_length
        };
        let (result, sent_length) = tokio::join!(close, send);
        result.unwrap();
        assert_eq!(sent_length / TURN_LENGTH, granted_turn_count, "sent_length={sent_length}");
    }
}
