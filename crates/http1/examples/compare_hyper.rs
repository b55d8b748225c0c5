//! Accepts PUTs on one thread, with this crate or with `hyper`, and stores nothing. It prints its
//! CPU time per request and its resident size. `journal/connections.md` has the commands.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use groupstore_http1::{ClientListener, ClientSocket, Connection, SlotTable, TlsStream, Transport};
use groupstore_runtime::{Stream, TcpNetwork};
use groupstore_tls::{ConfigurationSelector, S3TlsOptions};
use groupstore_types::read_body;
use http_body_util::{BodyExt, Empty};
use hyper::body::{Body, Bytes, Incoming};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::BufReader;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
static REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Parser)]
struct Options {
    address: String,
    /// Use `hyper`, with buffers of this many bytes
    #[arg(long)]
    hyper: Option<usize>,
    /// Do not keep a body's bytes, so that only the connections use memory
    #[arg(long)]
    drop_bodies: bool,
    #[arg(long, default_value_t = 3)]
    interval_seconds: u64,
    #[command(flatten)]
    tls: S3TlsOptions,
}

struct Server {
    options: Options,
    tls: Option<ConfigurationSelector>,
    slots: Arc<SlotTable>,
}

impl Server {
    async fn serve_with_http1(&self, socket: ClientSocket) -> Result<()> {
        let transport = match &self.tls {
            Some(tls) => Transport::Tls(Box::pin(TlsStream::accept(socket, tls)).await?),
            None => Transport::Plain(socket),
        };
        let mut connection = Connection::new(transport, self.slots.try_acquire_slot());
        while connection.wait_for_request().await && connection.read_head().await?.is_some() {
            let mut reader = connection.open_body();
            let mut body = Vec::new();
            if !self.options.drop_bodies {
                body.reserve(reader.get_unread_length().unwrap_or(0) as usize);
                while read_body(&mut reader, &mut body, 1 << 20).await? > 0 {}
            }
            connection.discard_unread_body().await?;
            REQUEST_COUNT.fetch_add(1, Relaxed);
            connection.send_response(Default::default(), false).await?;
        }
        Ok(())
    }

    async fn serve_with_hyper(&self, socket: ClientSocket, buffer_length: usize) -> Result<()> {
        let stream: Box<dyn Stream> = match &self.tls {
            Some(tls) => {
                let socket = BufReader::with_capacity(buffer_length / 2, socket);
                let start =
                    tokio_rustls::LazyConfigAcceptor::new(Default::default(), socket).await?;
                let configuration = tls(&start.client_hello());
                Box::new(start.into_stream(configuration).await?)
            }
            None => Box::new(socket),
        };
        let keeps_body = !self.options.drop_bodies;
        let service =
            hyper::service::service_fn(move |request: http::Request<Incoming>| async move {
                let mut frames = request.into_body();
                let mut body = Vec::with_capacity(
                    frames.size_hint().lower() as usize * usize::from(keeps_body),
                );
                while let Some(frame) = frames.frame().await {
                    if let Some(data) = frame?.data_ref().filter(|_| keeps_body) {
                        body.extend_from_slice(data);
                    }
                }
                REQUEST_COUNT.fetch_add(1, Relaxed);
                hyper::Result::Ok(http::Response::new(Empty::<Bytes>::new()))
            });
        let mut builder = hyper::server::conn::http1::Builder::new();
        let stream = hyper_util::rt::TokioIo::new(stream);
        Ok(builder.max_buf_size(buffer_length).serve_connection(stream, service).await?)
    }
}

async fn print_costs(interval: Duration) -> Result<()> {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    loop {
        let start = read_cpu_time()?;
        tokio::time::sleep(interval).await;
        let request_count = REQUEST_COUNT.swap(0, Relaxed);
        let cpu_us = (read_cpu_time()? - start).as_secs_f64() * 1e6 / request_count as f64;
        let status = std::fs::read_to_string("/proc/self/status")?;
        let resident = status.lines().find(|line| line.starts_with("VmRSS")).unwrap_or_default();
        println!("request_count={request_count} cpu_us={cpu_us:.1} {resident}");
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    let listener = ClientListener::new(TcpNetwork.bind_listener(&options.address).await?)?;
    tokio::spawn(print_costs(Duration::from_secs(options.interval_seconds)));
    let tls = options.tls.create_selector(&[0; 32])?;
    let server = &*Box::leak(Box::new(Server { options, tls, slots: SlotTable::new(20_000) }));
    loop {
        let (socket, _) = listener.accept_socket().await?;
        match server.options.hyper {
            Some(buffer_length) => tokio::spawn(server.serve_with_hyper(socket, buffer_length)),
            None => tokio::spawn(server.serve_with_http1(socket)),
        };
    }
}
