//! Feeds arbitrary bytes to a connection, at once and in small pieces. Both must yield the same
//! requests: otherwise a proxy and the gateway could disagree about where a request ends.
//!
//! In `crates/http1`: `cargo fuzz run -s none connection -- -dict=fuzz/http.dict`

#![no_main]

use std::time::Duration;

use groupstore_http1::{Connection, Response, Transport};
use groupstore_types::read_body;
use tokio::io::{AsyncWriteExt, duplex};

/// Returns each valid request's head and body. The body of `/skip` is left unread.
async fn serve_connection(mut connection: Connection) -> Vec<(String, Vec<u8>)> {
    let mut requests = Vec::new();
    while connection.wait_for_request().await {
        let Ok(Some(head)) = connection.read_head().await else { break };
        let mut reader = connection.open_body();
        let mut body = Vec::new();
        while head.uri.path() != "/skip" {
            match read_body(&mut reader, &mut body, 3000).await {
                Ok(0) => break,
                Ok(_) => {}
                Err(_) => return requests,
            }
        }
        requests.push((format!("{head:?}"), body));
        let is_reusable = connection.send_response(Response::default(), false).await;
        if !is_reusable.expect("the client reads") || connection.discard_unread_body().await.is_err()
        {
            break;
        }
    }
    requests
}

async fn parse_requests(input: &[u8], window_length: usize) -> Vec<(String, Vec<u8>)> {
    let (client, server) = duplex(window_length);
    let (mut reader, mut writer) = tokio::io::split(client);
    let send = async { writer.write_all(input).await.and(writer.shutdown().await) };
    let receive = async { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await };
    let serve = serve_connection(Connection::new(Transport::InMemory(server), None));
    let exchange = async { tokio::join!(serve, send, receive).0 };
    tokio::time::timeout(Duration::from_secs(1), exchange).await.expect("the connection hangs")
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((window_length, input)) = data.split_first() else { return };
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(async {
        let expected = parse_requests(input, 1 << 20).await;
        assert_eq!(parse_requests(input, 1 + usize::from(*window_length)).await, expected);
    });
});
