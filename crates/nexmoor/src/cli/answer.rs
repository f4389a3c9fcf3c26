//! `nexmoor answer`: prints answers, or waits for settled ones.

use std::fmt::Write;
use std::time::Instant;

use nexmoor_agent::types::{AnswerList, AnswerReport, BindingWaitOptions, WaitOptions};
use nexmoor_agent::{Client, ClientError, DeviceName};

use super::connection::ConnectionArguments;
use super::{Context, Outcome};

const MAX_LISTED_DEVICE_COUNT: usize = 20;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The stage [default: all stages]
    stage: Option<String>,
    /// Wait until the answer is settled
    #[arg(long)]
    wait: bool,
    /// Start a round, and wait for a settled answer of a round that began after this call
    #[arg(long)]
    fresh: bool,
    /// Use the binding round of the current cycle, on which alone a resource may be handed out
    #[arg(long, conflicts_with = "fresh")]
    binding: bool,
    /// The timeout of --wait and --fresh
    #[arg(long, value_name = "SECONDS", default_value_t = WaitOptions::default().timeout_s)]
    timeout_s: f64,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let (list, has_timed_out) =
        arguments.connection.call_agent(async |client| read_answers(&client, &arguments).await)?;
    let format_text = || list.answers.iter().map(format_answer).collect();
    match &list.answers[..] {
        [answer] if arguments.stage.is_some() => context.print_result(answer, format_text)?,
        _ => context.print_result(&list, format_text)?,
    }
    let is_settled = !has_timed_out && list.answers.iter().all(AnswerReport::is_settled);
    Ok(if is_settled { Outcome::Success } else { Outcome::Unmet })
}

/// Returns the requested answers, and whether a wait timed out.
async fn read_answers(client: &Client, arguments: &Arguments) -> Result<(AnswerList, bool), ClientError> {
    let mut list =
        if arguments.binding { client.list_binding_answers().await? } else { client.list_answers().await? };
    if let Some(stage) = &arguments.stage {
        list.answers = vec![if arguments.binding {
            client.get_binding_answer(stage).await?
        } else {
            client.get_answer(stage).await?
        }];
    }
    if !arguments.wait && !arguments.fresh {
        return Ok((list, false));
    }
    let mut options = WaitOptions { timeout_s: arguments.timeout_s, fresh: arguments.fresh, min_round: 0 };
    let (start, mut has_timed_out) = (Instant::now(), false);
    // A later round can replace the answers of the earlier stages during the wait for another stage.
    loop {
        let is_last_pass = has_timed_out;
        for answer in &mut list.answers {
            let result = if arguments.binding {
                let options = BindingWaitOptions { timeout_s: options.timeout_s, min_cycle: 0 };
                client.wait_for_binding_answer(&answer.stage, options).await
            } else {
                client.wait_for_answer(&answer.stage, options).await
            };
            match result {
                Ok(settled) => *answer = settled,
                Err(ClientError::Refused { report, .. }) if report.answer.is_some() => {
                    if !std::mem::replace(&mut has_timed_out, true) {
                        eprintln!("{}", report.error);
                    }
                    report.answer.into_iter().for_each(|current| *answer = *current);
                }
                Err(error) => return Err(error),
            }
            // Rounds after a fresh one are fresh too, so one request serves all stages.
            let timeout_s = (arguments.timeout_s - start.elapsed().as_secs_f64()).max(0.0);
            options = WaitOptions { timeout_s, fresh: false, min_round: answer.round };
        }
        if is_last_pass || list.answers.iter().all(|answer| answer.round == options.min_round) {
            return Ok((list, has_timed_out));
        }
    }
}

pub(super) fn format_devices(devices: &[DeviceName]) -> String {
    let names: Vec<_> = devices.iter().take(MAX_LISTED_DEVICE_COUNT).map(ToString::to_string).collect();
    match devices.len() - names.len() {
        0 => names.join(", "),
        remaining_count => format!("{} and {remaining_count} more", names.join(", ")),
    }
}

/// Formats an answer as a headline and indented details.
pub(super) fn format_answer(answer: &AnswerReport) -> String {
    let format_value =
        |answer: &AnswerReport| answer.value.as_ref().map_or("no value".into(), ToString::to_string);
    let label = answer.reason.map_or("settled".into(), |reason| {
        format!("partial ({})", serde_json::json!(reason).as_str().unwrap_or_default())
    });
    let mut text = format!(
        "{}: {}, {label}, round {}, contributors {}",
        answer.stage,
        format_value(answer),
        answer.round,
        answer.contributor_count
    );
    if let Some(cycle) = answer.binding_cycle {
        let _ = write!(text, ", binding for cycle {cycle}");
    }
    if let (Some(error_bound), Some(method)) = (answer.error_bound, &answer.method) {
        // The factor makes up for rounding to two digits, which could otherwise lower the bound.
        let bound = if error_bound == 0.0 { "0".into() } else { format!("{:.1e}", error_bound * 1.05) };
        let _ = write!(text, ", relative error at most {bound}, method {method}");
    }
    let mut details: Vec<_> =
        [&answer.explanation, &answer.detail, &answer.remedy].into_iter().flatten().cloned().collect();
    details.extend(answer.groups.iter().map(|(name, value)| format!("group {name}: {value}")));
    if let Some(input) = &answer.counted_input {
        let fields = Vec::from_iter(input.iter().map(|(name, value)| format!("{name}={value}")));
        details.push(format!("counted input: {}", fields.join(" ")));
    }
    if answer.is_input_outdated {
        details.push("input outdated: this round lacks the latest submission at this device".into());
    }
    for (name, devices) in [
        ("missing", &answer.missing),
        ("absent", &answer.absent),
        ("excluded", &answer.excluded),
        ("suspended", &answer.suspended),
        ("dropped", &answer.dropped),
    ] {
        details.extend((!devices.is_empty()).then(|| format!("{name}: {}", format_devices(devices))));
    }
    if let Some(settled) = &answer.last_settled {
        details.push(format!("last settled: {} in round {}", format_value(settled), settled.round));
    }
    details.iter().fold(text, |text, detail| text + "\n  " + detail) + "\n"
}
