//! Reads a history of separate processes, and derives the `replica_read` events that it lacks.
//!
//! Each process writes only what it knows of a round's inputs, as [`Evidence`] lines. Those of different processes and
//! machines may come in any order.

use std::collections::{BTreeSet, HashSet};
use std::io::{self, BufRead, Write};

use nexmoor_core::crypto::Digest;
use nexmoor_core::{Event, NodeId, Round};
use serde::{Deserialize, Serialize};

use super::file::Fields;
use super::{HistoryError, HistoryEvent, HistoryFormat, ReadJoiner};
use crate::names::DeviceName;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct HexDigest(#[serde(with = "hex")] [u8; 20]);

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Evidence {
    InputsSummarized { round: Round, digest: HexDigest, inputs: Vec<(DeviceName, Option<Fields>)> },
    RoundProposed { round: Round, time_s: f64, inputs_digest: HexDigest, regions: Vec<HexDigest> },
    RoundAnswered { round: Round, inputs_digest: HexDigest },
}

/// Writes the evidence of one process.
#[derive(Default)]
pub struct EvidenceWriter {
    answered_round: Option<Round>,
}

impl EvidenceWriter {
    /// Writes the line for `event`, if it has one.
    pub fn write_event(
        &mut self,
        writer: &mut impl Write,
        format: &HistoryFormat,
        time_s: f64,
        event: &Event,
    ) -> io::Result<()> {
        let evidence = match event {
            Event::InputsSummarized { round, digest, inputs } => {
                let format_input = |(node, input): &(NodeId, Option<Vec<f64>>)| {
                    (format.names.get_name(*node), input.clone().map(|input| format.format_fields(input)))
                };
                let inputs = inputs.iter().map(format_input).collect();
                Evidence::InputsSummarized { round: *round, digest: HexDigest(digest.0), inputs }
            }
            Event::RoundProposed { round, inputs_digest, regions } => Evidence::RoundProposed {
                round: *round,
                time_s,
                inputs_digest: HexDigest(inputs_digest.0),
                regions: regions.iter().map(|digest| HexDigest(digest.0)).collect(),
            },
            Event::Answer(answer) | Event::BindingAnswer(answer) => match answer.records_digest {
                Some(digest) if self.answered_round.replace(answer.round) != Some(answer.round) => {
                    Evidence::RoundAnswered { round: answer.round, inputs_digest: HexDigest(digest.0) }
                }
                _ => return Ok(()),
            },
            _ => return Ok(()),
        };
        serde_json::to_writer(&mut *writer, &evidence)?;
        writer.write_all(b"\n")
    }
}

/// Parses the lines of one run, which may be spread over several files.
pub struct HistoryParser {
    format: HistoryFormat,
    joiner: ReadJoiner,
    /// The rounds with an answer whose reads have not been derived.
    pending_rounds: BTreeSet<(Round, Digest)>,
    derived_rounds: BTreeSet<Round>,
    /// The `replica_read` lines of the other rounds.
    stated_reads: HashSet<(Round, NodeId)>,
}

impl HistoryParser {
    /// Returns a parser that has read nothing.
    pub fn new(format: HistoryFormat) -> Self {
        let (joiner, pending_rounds, derived_rounds, stated_reads) = Default::default();
        Self { format, joiner, pending_rounds, derived_rounds, stated_reads }
    }

    fn insert_evidence(&mut self, evidence: Evidence) -> Result<(), String> {
        match evidence {
            Evidence::InputsSummarized { round, digest, inputs } => {
                let parse_input = |(name, input): (DeviceName, Option<Fields>)| {
                    Ok((
                        self.format.names.find_node(&name)?,
                        input.map(|input| self.format.parse_fields(&input)),
                    ))
                };
                let inputs = inputs.into_iter().map(parse_input).collect::<Result<_, String>>()?;
                self.joiner.insert_summary(round, Digest(digest.0), inputs);
            }
            Evidence::RoundProposed { round, time_s, inputs_digest, regions } => {
                let regions = regions.iter().map(|digest| Digest(digest.0)).collect();
                self.joiner.insert_proposal(time_s, round, Digest(inputs_digest.0), regions);
            }
            Evidence::RoundAnswered { round, inputs_digest } if !self.derived_rounds.contains(&round) => {
                self.pending_rounds.insert((round, Digest(inputs_digest.0)));
            }
            Evidence::RoundAnswered { .. } => {}
        }
        Ok(())
    }

    /// Returns the event of `line`, or `None` if it is evidence or a read that has been derived.
    pub fn parse_line(&mut self, line: &str) -> Result<Option<HistoryEvent>, String> {
        match self.format.parse_event(line) {
            Ok(HistoryEvent::ReplicaRead(read)) if self.derived_rounds.contains(&read.round) => Ok(None),
            Ok(HistoryEvent::ReplicaRead(read)) => {
                self.stated_reads.insert((read.round, read.node));
                Ok(Some(HistoryEvent::ReplicaRead(read)))
            }
            Ok(event) => Ok(Some(event)),
            Err(message) => self.insert_evidence(serde_json::from_str(line).or(Err(message))?).map(|()| None),
        }
    }

    /// Returns the events of every line. Empty lines are skipped.
    pub fn parse_lines(&mut self, reader: impl BufRead) -> Result<Vec<HistoryEvent>, HistoryError> {
        let lines = reader
            .lines()
            .zip(1..)
            .filter(|(line, _)| !line.as_ref().is_ok_and(|line| line.trim().is_empty()));
        lines
            .filter_map(|(line, line_number)| {
                let event = line.map_err(|error| error.to_string()).and_then(|line| self.parse_line(&line));
                event.map_err(|message| HistoryError { line_number, message }).transpose()
            })
            .collect()
    }

    /// Returns the reads that no line has stated, of the rounds whose evidence has become complete.
    pub fn derive_reads(&mut self) -> Vec<HistoryEvent> {
        let mut reads = Vec::new();
        self.pending_rounds.retain(|(round, digest)| {
            let is_complete = self.joiner.has_reads(*round, *digest);
            if is_complete {
                self.derived_rounds.insert(*round);
                reads.extend(self.joiner.join_reads(*round, *digest));
            }
            !is_complete
        });
        reads.retain(|event| {
            !matches!(event, HistoryEvent::ReplicaRead(read) if self.stated_reads.remove(&(read.round, read.node)))
        });
        reads
    }
}

#[cfg(test)]
mod tests {
    use nexmoor_core::Answer;

    use super::*;
    use crate::generate::{GenerateOptions, Kind, generate_scenario};
    use crate::history::SealEvent;

    #[test]
    fn the_reads_of_the_decided_proposal_are_derived_once_from_lines_in_any_order() {
        let scenario = generate_scenario(&GenerateOptions::new(Kind::Ideal, 4, 1)).unwrap();
        let format = HistoryFormat::new(scenario.get_device_names(), &scenario.deployment.workflow);
        let (round, get_digest) = (Round(3), |byte| Digest([byte; 20]));
        let build_summary = |byte, node, value| Event::InputsSummarized {
            round,
            digest: get_digest(byte),
            inputs: vec![(NodeId(node), Some(vec![value; 4]))],
        };
        let build_proposal = |byte, regions: [u8; 2]| Event::RoundProposed {
            round,
            inputs_digest: get_digest(byte),
            regions: regions.map(get_digest).into(),
        };
        let events = [
            Event::Answer(Answer { records_digest: Some(get_digest(9)), ..Answer::new(0, round, None) }),
            build_proposal(8, [1, 2]),
            build_proposal(9, [1, 3]),
            build_summary(1, 0, 0.1),
            build_summary(2, 1, 0.2),
            build_summary(3, 1, 0.3),
        ];
        let (mut parser, mut text, mut reads) = (HistoryParser::new(format.clone()), Vec::new(), Vec::new());
        for event in events {
            let start = text.len();
            EvidenceWriter::default().write_event(&mut text, &format, 7.0, &event).unwrap();
            assert_eq!(parser.parse_lines(&text[start..]).unwrap(), []);
            reads.extend(parser.derive_reads());
        }
        let expected = [(0, 0.1), (1, 0.3)].map(|(node, value)| {
            HistoryEvent::ReplicaRead(SealEvent {
                node: NodeId(node),
                round,
                time_s: 7.0,
                input: Some(vec![value; 4]),
            })
        });
        assert_eq!(reads, expected);
        // A launcher was killed after it had appended one of the reads.
        format.write_event(&mut text, &expected[0]).unwrap();
        assert_eq!(format.read_events(&text[..]).unwrap(), expected);
        assert_eq!(parser.parse_lines(&text[..]).unwrap(), []);
        assert_eq!(parser.derive_reads(), []);
    }
}
