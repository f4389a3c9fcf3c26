//! The encoding of an [`OperatorCommand`], in which revision 0 takes no byte.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Assignment, OperatorCommand};
use crate::LogId;
use crate::crypto::Signature;

#[derive(Serialize, Deserialize)]
enum RevisedAssignment {
    Parameter(String, Option<f64>),
    Suspension(Vec<String>),
    Correction(u32, Assignment),
}

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedCommand(LogId, u64, RevisedAssignment, Signature);

impl From<OperatorCommand> for EncodedCommand {
    fn from(command: OperatorCommand) -> Self {
        let assignment = match (command.revision, command.assignment) {
            (0, Assignment::Parameter(name, value)) => RevisedAssignment::Parameter(name, value),
            (0, Assignment::Suspension(names)) => RevisedAssignment::Suspension(names),
            (revision, assignment) => RevisedAssignment::Correction(revision, assignment),
        };
        Self(command.log_id, command.after_version, assignment, command.signature)
    }
}

impl From<EncodedCommand> for OperatorCommand {
    fn from(EncodedCommand(log_id, after_version, assignment, signature): EncodedCommand) -> Self {
        let (revision, assignment) = match assignment {
            RevisedAssignment::Parameter(name, value) => (0, Assignment::Parameter(name, value)),
            RevisedAssignment::Suspension(names) => (0, Assignment::Suspension(names)),
            RevisedAssignment::Correction(revision, assignment) => (revision, assignment),
        };
        Self { log_id, after_version, revision, assignment, signature }
    }
}
