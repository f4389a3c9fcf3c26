//! Accepts HTTP connections, and bounds their number, their buffers and the time to send a header.
//!
//! At the limit, a new connection replaces one whose client has left or stopped reading. If there is none, it becomes a
//! reserve connection, which serves one request on one of [`RESERVE_PATHS`]. A new reserve connection replaces an
//! old one, so clients that hold connections cannot block a submission.

mod stream;

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use self::stream::MonitoredStream;
use super::ApiError;
use crate::arrival::{Arrival, enable_timestamps};
use crate::client_socket::{CURRENT_CLIENT, ClientMonitor, ClientSocket};
use crate::handle::AgentHandle;

pub(crate) const MAX_CONNECTION_COUNT: usize = 256;
const RESERVE_CONNECTION_COUNT: usize = 64;
/// `nexmoor set-parameter` reads the status before it submits, and `nexmoor suspend` the mesh too.
const RESERVE_PATHS: [&str; 6] =
    ["/v1/input", "/v1/deliveries", "/v1/parameters", "/v1/suspension", "/v1/status", "/v1/mesh"];
/// How long a client must have read nothing before its connection may be replaced.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds a request's header, and what is queued for a slow reader in the process and in the kernel.
const BUFFER_BYTES: usize = 16 * 1024;
/// It also closes an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_send_buffer_size(BUFFER_BYTES as u32)?;
    // Without timestamps, requests are ordered by the time of their read.
    let _ = enable_timestamps(&socket);
    socket.bind(address)?;
    socket.listen(MAX_CONNECTION_COUNT as u32)
}

struct Connection {
    task: JoinHandle<()>,
    client: ClientMonitor,
    /// Since when the connection has waited for its client to read or, in the reserve, to send its request.
    stall_time: watch::Receiver<Option<Instant>>,
}

/// Returns the start of the longest stall and the index of its connection.
fn find_longest_stall(connections: &[Connection]) -> Option<(Instant, usize)> {
    connections
        .iter()
        .zip(0..)
        .filter_map(|(connection, index)| Some(((*connection.stall_time.borrow())?, index)))
        .min()
}

/// Serves `router` until the agent stops and the requests in progress are answered.
pub(crate) async fn serve_connections(listener: TcpListener, router: Router, mut handle: AgentHandle) {
    let (mut connections, mut reserve) = (Vec::<Connection>::new(), Vec::<Connection>::new());
    loop {
        let accepted = tokio::select! {
            biased;
            () = handle.wait_for_shutdown() => break,
            accepted = listener.accept() => accepted,
        };
        let Ok((stream, _)) = accepted else {
            // An error such as EMFILE persists, so retrying at once would spin.
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        connections.retain(|connection| !connection.task.is_finished());
        reserve.retain(|connection| !connection.task.is_finished());
        if connections.len() == MAX_CONNECTION_COUNT {
            // hyper does not notice the end of a stream behind bytes that it has not read, such as an unused body.
            let closed = connections.extract_if(.., |connection| connection.client.is_closed());
            closed.for_each(|connection| connection.task.abort());
        }
        if connections.len() == MAX_CONNECTION_COUNT
            && let Some((stall_time, index)) = find_longest_stall(&connections)
            && stall_time.elapsed() >= STALL_TIMEOUT
        {
            connections.remove(index).task.abort();
        }
        let is_reserve = connections.len() == MAX_CONNECTION_COUNT;
        if is_reserve && reserve.len() == RESERVE_CONNECTION_COUNT {
            reserve.remove(find_longest_stall(&reserve).map_or(0, |(_, index)| index)).task.abort();
        }
        let (sender, stall_time) = watch::channel(is_reserve.then(Instant::now));
        let socket = ClientSocket::new(stream);
        let client = socket.create_monitor();
        let service = serve_connection(socket, sender, is_reserve, router.clone(), handle.clone());
        let connection = Connection {
            task: tokio::spawn(CURRENT_CLIENT.scope(client.clone(), service)),
            client,
            stall_time,
        };
        if is_reserve {
            reserve.push(connection);
            // Lets the connection read its request before a burst of later ones can replace it.
            tokio::task::yield_now().await;
        } else {
            connections.push(connection);
        }
    }
    drop(listener);
    for connection in connections.into_iter().chain(reserve) {
        let _ = connection.task.await;
    }
}

async fn serve_connection(
    socket: ClientSocket,
    stall_time: watch::Sender<Option<Instant>>,
    is_reserve: bool,
    router: Router,
    mut handle: AgentHandle,
) {
    let _ = socket.lock_stream().set_nodelay(true);
    let (arrival, latest_arrival) = watch::channel(Arrival::new(None, None));
    let (stream, router) = (
        MonitoredStream { socket, stall_time: stall_time.clone(), arrival },
        TowerToHyperService::new(router),
    );
    let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(*latest_arrival.borrow());
        stall_time.send_replace(None);
        let is_admitted = !is_reserve || RESERVE_PATHS.contains(&request.uri().path());
        let response = is_admitted.then(|| router.call(request));
        async move {
            match response {
                Some(response) => response.await,
                None => Ok(build_limit_error().into_response()),
            }
        }
    });
    let mut connection = std::pin::pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(BUFFER_BYTES)
            .keep_alive(!is_reserve)
            .serve_connection(TokioIo::new(stream), service)
    );
    tokio::select! {
        _ = connection.as_mut() => return,
        () = handle.wait_for_shutdown() => connection.as_mut().graceful_shutdown(),
    }
    let _ = connection.await;
}

fn build_limit_error() -> ApiError {
    let paths = RESERVE_PATHS.join(", ");
    let message =
        format!("the agent already has {MAX_CONNECTION_COUNT} connections, so it serves only {paths}");
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "too_many_connections", message)
}
