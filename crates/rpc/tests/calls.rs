use std::time::Duration;

use bytes::Bytes;
use groupstore_rpc::{Client, ClusterSecret, Lane, Method, Request, Router, RpcError};
use groupstore_runtime::Environment;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

#[derive(Serialize, Deserialize)]
enum Probe {
    Echo(usize),
    Drop,
    Ignore,
}

impl Method for Probe {
    const ID: u16 = 1;
    const LANE: Lane = Lane::Data;
    const HAS_PAYLOAD_CRC: bool = true;
    type Response = usize;
}

async fn start_server() -> (Client, String) {
    let environment = Environment::new_production();
    let secret = ClusterSecret::generate(&environment);
    let listener = environment.network.listen("127.0.0.1:0").await.unwrap();
    let address = listener.get_local_address().unwrap();
    let mut router = Router::default();
    router.add_handler(|request: Request<Probe>, responder| match request.message {
        Probe::Echo(number) => responder.respond_with_payload(&number, request.payload.into()),
        Probe::Drop => drop(responder),
        Probe::Ignore => std::mem::forget(responder),
    });
    tokio::spawn(router.serve(listener, environment.clone(), secret.clone()));
    (Client::new(environment, secret), address)
}

fn get_deadline() -> Instant {
    Instant::now() + Duration::from_secs(30)
}

#[tokio::test]
async fn concurrent_calls_receive_their_own_responses() {
    let (client, address) = &start_server().await;
    futures::future::join_all((0..200).map(|number| async move {
        let payload = vec![number as u8; number * 1531];
        let (response, echoed) = client
            .call_with_payload(
                address,
                &Probe::Echo(number),
                payload.clone().into(),
                get_deadline(),
            )
            .await
            .unwrap();
        assert_eq!(response, number);
        assert!(echoed == payload);
    }))
    .await;
}

#[tokio::test]
async fn dropped_request_fails_its_caller() {
    let (client, address) = start_server().await;
    let result = client.call(&address, &Probe::Drop, get_deadline()).await;
    assert!(matches!(result, Err(RpcError::Failed { .. })), "{result:?}");
}

#[tokio::test]
async fn client_of_another_cluster_is_refused() {
    let (_, address) = start_server().await;
    let environment = Environment::new_production();
    let client = Client::new(environment.clone(), ClusterSecret::generate(&environment));
    let error = client.call(&address, &Probe::Echo(1), get_deadline()).await.unwrap_err();
    assert!(!error.is_outcome_unknown());
    assert!(error.to_string().contains("cluster_id="), "{error}");
}

#[tokio::test]
async fn unanswered_calls_time_out_at_their_own_deadlines() {
    let (client, address) = &start_server().await;
    client.call(address, &Probe::Echo(0), get_deadline()).await.unwrap();
    let expiring_calls = futures::future::join_all([90, 10, 50].map(|timeout_ms| async move {
        let deadline = Instant::now() + Duration::from_millis(timeout_ms);
        let result = client.call(address, &Probe::Ignore, deadline).await;
        assert!(matches!(result, Err(RpcError::Timeout { .. })), "{result:?}");
        assert!(Instant::now() >= deadline);
    }));
    tokio::select! {
        biased;
        result = client.call(address, &Probe::Ignore, get_deadline()) => panic!("{result:?}"),
        _ = expiring_calls => {}
    }
}

/// Returns the zero-copy payload of a call that has timed out.
async fn expire_call(client: &Client, address: &str) -> Bytes {
    client.call(address, &Probe::Echo(0), get_deadline()).await.unwrap();
    let payload = Bytes::from(vec![1; 100_000]);
    let deadline = Instant::now() + Duration::from_millis(10);
    let result =
        client.call_with_payload(address, &Probe::Ignore, payload.clone().into(), deadline).await;
    assert!(matches!(result, Err(RpcError::Timeout { .. })), "{result:?}");
    payload
}

#[tokio::test]
async fn expired_payload_is_kept_until_a_later_call_is_answered() {
    let (client, address) = start_server().await;
    let start = Instant::now();
    let payload = expire_call(&client, &address).await;
    let was_ping_sent = start.elapsed() >= Duration::from_secs(1);
    assert!(was_ping_sent || !payload.is_unique());
    client.call(&address, &Probe::Echo(0), get_deadline()).await.unwrap();
    assert!(payload.is_unique());
}

#[tokio::test]
async fn expired_payload_is_freed_when_the_connection_fails() {
    let server_runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (client, address) = server_runtime.spawn(start_server()).await.unwrap();
    let payload = expire_call(&client, &address).await;
    server_runtime.shutdown_background();
    client.call(&address, &Probe::Ignore, get_deadline()).await.unwrap_err();
    assert!(payload.is_unique());
}
