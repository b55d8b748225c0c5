use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use groupstore_rpc::{Client, ClusterSecret, Lane, Method, Request, Router, RpcError};
use groupstore_runtime::Environment;
use groupstore_types::Payload;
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
async fn round_trip_time_is_known_after_the_first_call() {
    let (client, address) = start_server().await;
    assert_eq!(client.get_round_trip_time(), Duration::ZERO);
    let start = Instant::now();
    client.call(&address, &Probe::Echo(0), get_deadline()).await.unwrap();
    let round_trip_time = client.get_round_trip_time();
    assert!(Duration::ZERO < round_trip_time && round_trip_time <= start.elapsed());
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

#[tokio::test]
async fn calls_beyond_the_limit_of_a_connection_are_refused() {
    const MAX_CALL_COUNT: usize = 1 << 16;
    let (client, address) = start_server().await;
    client.call(&address, &Probe::Echo(0), get_deadline()).await.unwrap();
    for _ in 0..MAX_CALL_COUNT {
        client.start_call(&address, Probe::Ignore, Payload::default(), get_deadline(), drop);
    }
    let result = client.call(&address, &Probe::Echo(0), get_deadline()).await;
    assert!(matches!(result, Err(RpcError::QueueFull { .. })), "{result:?}");
}

#[tokio::test]
async fn task_handler_refuses_the_requests_beyond_its_task_limit() {
    const MAX_TASK_COUNT: usize = 4096;
    let environment = Environment::new_production();
    let secret = ClusterSecret::generate(&environment);
    let listener = environment.network.listen("127.0.0.1:0").await.unwrap();
    let address = listener.get_local_address().unwrap();
    let (unblock_sender, unblock_receiver) = tokio::sync::watch::channel(false);
    let mut router = Router::default();
    router.add_task_handler(move |_: Request<Probe>, responder| {
        let mut receiver = unblock_receiver.clone();
        async move {
            receiver.wait_for(|is_unblocked| *is_unblocked).await.unwrap();
            responder.respond(&0)
        }
    });
    tokio::spawn(router.serve(listener, environment.clone(), secret.clone()));
    let client = Client::new(environment, secret);
    let call = || client.call(&address, &Probe::Ignore, get_deadline());
    // Few calls may wait for a handshake.
    unblock_sender.send_replace(true);
    call().await.unwrap();
    unblock_sender.send_replace(false);

    let mut calls = FuturesUnordered::from_iter((0..=MAX_TASK_COUNT).map(|_| call()));
    let result = calls.next().await.unwrap();
    assert!(matches!(result, Err(RpcError::Failed { .. })), "{result:?}");
    unblock_sender.send_replace(true);
    assert!(calls.all(async |result| result.is_ok()).await);
    call().await.unwrap();
}
