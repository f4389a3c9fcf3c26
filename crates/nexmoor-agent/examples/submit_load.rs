//! Measures stored or acknowledged inputs a second, and their latency, at one running agent.
//! It replaces that agent's input.
//!
//! `cargo run --release -p nexmoor-agent --example submit_load -- HOST:PORT CLIENT_COUNT SECONDS stored|acknowledged`

use std::error::Error;
use std::time::{Duration, Instant};

use nexmoor_agent::Client;
use nexmoor_agent::types::{FieldReport, IndexMap, SubmissionReceipt};
use tokio::task::JoinSet;

type AnyError = Box<dyn Error + Send + Sync>;

/// Submits one input after another, each different from the last, and returns the latencies.
async fn submit_until(
    client: Client,
    fields: Vec<FieldReport>,
    end: Instant,
    expected: SubmissionReceipt,
) -> Result<Vec<Duration>, AnyError> {
    let mut latencies = Vec::new();
    while Instant::now() < end {
        let start = Instant::now();
        let offset = (end - start).as_secs_f64().fract() * 1e-3;
        let input: IndexMap<_, _> =
            fields.iter().map(|field| (&field.name, field.minimum.unwrap_or_default() + offset)).collect();
        let report = client.submit_input(&input).await?;
        if ![expected, SubmissionReceipt::Acknowledged].contains(&report.receipt) {
            return Err(report.message.into());
        }
        latencies.push(start.elapsed());
    }
    Ok(latencies)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), AnyError> {
    let [address, client_count, duration_s, receipt] = &std::env::args().skip(1).collect::<Vec<_>>()[..]
    else {
        return Err("expected the arguments HOST:PORT CLIENT_COUNT SECONDS stored|acknowledged".into());
    };
    let expected = serde_json::from_value(receipt.as_str().into())?;
    let timeout_s = if expected == SubmissionReceipt::Stored { 0 } else { 30 };
    let client = Client::new(address)?.with_acknowledgment_timeout(Duration::from_secs(timeout_s));
    let fields = client.get_workflow().await?.inputs;
    let start = Instant::now();
    let end = start + Duration::from_secs(duration_s.parse()?);
    let tasks: JoinSet<_> = (0..client_count.parse()?)
        .map(|_: u32| submit_until(client.clone(), fields.clone(), end, expected))
        .collect();
    let mut latencies = tasks.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
    let rate = latencies.len() as f64 / start.elapsed().as_secs_f64();
    latencies.sort();
    let get_percentile =
        |percent: usize| latencies.get(latencies.len() * percent / 100).copied().unwrap_or_default();
    println!("{rate:.0} {receipt} inputs/s, p50 {:.2?}, p99 {:.2?}", get_percentile(50), get_percentile(99));
    Ok(())
}
