//! A known-answer test, which exposes faulty arithmetic before the device hosts rows or relays.
//!
//! It serves speed only: a device that passes it is trusted no more than any other. See `journal/corrupt-devices.md`.

use serde::{Deserialize, Serialize};

use super::{Signable, Signed};
use crate::crypto::{Digest, Signature, SigningKey, Verifier};
use crate::{Mesh, NodeId, Round};

/// One run of the test, as a device shows it to its neighbors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SelfTest {
    /// The operand.
    pub seed: u8,
    /// The sender's result.
    pub result: f64,
    /// The round and signature of the [`TestStatement`]. Only a device that cannot have two accusers signs one.
    pub attestation: Option<(Round, Signature)>,
}

/// A device's statement of its result. A wrong one proves a fault, whoever presents it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TestStatement {
    /// The device's round.
    pub round: Round,
    /// The device.
    pub node: NodeId,
    /// The operand.
    pub seed: u8,
    /// The digest of the result.
    pub result: Digest,
}

impl Signable for TestStatement {
    const DOMAIN: &'static str = "test statement";

    fn get_signer(&self) -> NodeId {
        self.node
    }
}

impl SelfTest {
    /// Runs the test with each of the four basic operations, which IEEE 754 makes bit-exact.
    pub fn compute(seed: u8) -> Self {
        let operand = f64::from(seed);
        Self { seed, result: (operand + 0.1) * 1.7 / (operand - 300.3), attestation: None }
    }

    /// Returns whether the result is the known answer.
    pub fn is_correct(&self) -> bool {
        self.result == Self::compute(self.seed).result
    }

    fn to_statement(&self, round: Round, node: NodeId) -> TestStatement {
        TestStatement { round, node, seed: self.seed, result: Digest::compute("test result", &self.result) }
    }

    /// Attests the result as that of `node` in `round`.
    pub fn sign_result(&mut self, mesh: &Mesh, key: &SigningKey, node: NodeId, round: Round) {
        self.attestation = Some((round, Signed::sign(mesh, key, self.to_statement(round, node)).signature));
    }

    /// Returns the attestation as a statement of `node`, without verifying it.
    pub fn to_signed_statement(&self, node: NodeId) -> Option<Signed<TestStatement>> {
        self.attestation
            .map(|(round, signature)| Signed { content: self.to_statement(round, node), signature })
    }
}

impl Signed<TestStatement> {
    /// Returns whether this is its device's signature on a wrong result, from `round` or the round before.
    pub fn proves_fault(&self, mesh: &Mesh, verifier: &dyn Verifier, round: Round) -> bool {
        let TestStatement { round: own_round, node, seed, .. } = self.content;
        (own_round..=own_round.get_next()).contains(&round)
            && self.content != SelfTest::compute(seed).to_statement(own_round, node)
            && self.verify(mesh, verifier)
    }
}
