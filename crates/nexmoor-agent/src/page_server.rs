//! Serves the routes of an observer, such as the dashboard or the fleet's metrics, on a bounded number of sockets.

use std::collections::VecDeque;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

/// At this limit, a new connection replaces the oldest.
const MAX_CONNECTION_COUNT: usize = 128;
/// It also closes an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Serves `router` on `listener` until the future is dropped.
pub async fn serve_page_routes(listener: TcpListener, router: Router) {
    let mut tasks = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // An error such as EMFILE persists, so retrying at once would spin.
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == MAX_CONNECTION_COUNT
            && let Some(oldest) = tasks.pop_front()
        {
            oldest.abort();
        }
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
        tasks.push_back(tokio::spawn(connection));
    }
}
