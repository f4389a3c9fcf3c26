//! Whether the declared MAC retries take place.
//!
//! A MAC that retries delays many frames for each one that it loses, and it loses them where the channel is jammed, which delays the
//! acknowledgments too. So a punctual acknowledgment that reports a loss is evidence against the retries, and a late one for them.
//! See `journal/decisions/missing-retries.md`.

/// The log-likelihood ratios of those two acknowledgments. With retries, they are about 2% and over 25% of all. Without them, they
/// are 18% at a loss of 20%, and under 10%.
const PUNCTUAL_LOSS_EVIDENCE: i8 = -2;
const LATE_EVIDENCE: i8 = 1;
/// The bound of the log-odds, and their initial value.
const MAX_EVIDENCE: i8 = 9;

pub(super) struct MacRetries {
    declared_count: u8,
    /// The log-odds that the retries take place.
    evidence: i8,
}

impl MacRetries {
    pub fn new(declared_count: u8) -> Self {
        Self { declared_count, evidence: MAX_EVIDENCE }
    }

    /// Returns the declared number of retries, or 0 if they do not take place.
    pub fn get_count(&self) -> u8 {
        self.declared_count * u8::from(self.evidence > 0)
    }

    /// Records an acknowledgment that `is_late` by at least one attempt of the MAC, and that `reports_loss` of earlier frames.
    pub fn record_ack(&mut self, is_late: bool, reports_loss: bool) {
        let evidence = if is_late { LATE_EVIDENCE } else { PUNCTUAL_LOSS_EVIDENCE * i8::from(reports_loss) };
        self.evidence = (self.evidence + evidence).clamp(-MAX_EVIDENCE, MAX_EVIDENCE);
    }
}
