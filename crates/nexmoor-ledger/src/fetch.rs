//! Fetches one part: asks its holders in turn until a copy verifies, and pauses ever longer between passes.

use std::ops::Range;

use nexmoor_core::archive::PartStatus;
use nexmoor_core::wire::PartKey;

use crate::{ArchiveSource, LedgerError};

/// The copies without further results that end a fetch. Most such rounds were replaced.
pub(crate) const SAMPLE_COUNT: usize = 3;

/// The pause after a pass over all holders starts at 2 s, and doubles this many times.
const MAX_DOUBLING_COUNT: u32 = 8;
/// From that pause on, a part of an old cycle waits this many times longer, since hundreds of those may be lost for good.
const OLD_PAUSE_FACTOR: f64 = 16.0;

/// Returns the pause in seconds after the pass with `pass_index`.
pub(crate) fn compute_pause_s(pass_index: usize) -> f64 {
    f64::from(2 << pass_index.min(MAX_DOUBLING_COUNT as usize))
}

pub(crate) struct PartFetch {
    pub key: PartKey,
    /// By name, since the agent may run another manifest than the round did.
    holders: Vec<String>,
    /// The agent's own device, until it has given a copy. Asking it costs no airtime, so every poll does.
    local_holder: Option<String>,
    pub failure_count: usize,
    /// Whether its cycle has left the holders' memory.
    pub is_old: bool,
    /// The Unix times between which no holder is asked. A clock that is set back ends the pause.
    pause_s: Range<f64>,
    /// Why the latest copy was refused.
    last_error: Option<String>,
    /// The longest valid copy that lacks a stage's result or its time. It is used if no holder has a complete one.
    unfinished_copy: Option<Vec<u8>>,
    unfinished_count: usize,
}

impl PartFetch {
    pub fn new<'a>(key: PartKey, holders: impl IntoIterator<Item = &'a str>, agent: &str) -> Self {
        let mut names = Vec::new();
        for name in holders.into_iter().map(String::from) {
            if !names.contains(&name) {
                names.push(name);
            }
        }
        Self {
            key,
            local_holder: Some(agent.to_string()).filter(|agent| names.contains(agent)),
            holders: names,
            failure_count: 0,
            is_old: false,
            pause_s: 0.0..0.0,
            last_error: None,
            unfinished_copy: None,
            unfinished_count: 0,
        }
    }

    /// Moves the first `count` holders to the end.
    pub fn rotate_holders(&mut self, count: usize) {
        let first_index = count % self.holders.len();
        self.holders.rotate_left(first_index);
    }

    /// Returns whether `name` is among the holders.
    pub fn has_holder(&self, name: &str) -> bool {
        self.holders.iter().any(|holder| holder == name)
    }

    /// Returns whether every holder has failed once.
    pub fn has_asked_all(&self) -> bool {
        self.failure_count >= self.holders.len()
    }

    pub fn is_due(&self, unix_s: f64) -> bool {
        !self.pause_s.contains(&unix_s)
    }

    /// Returns why the part is not there, once every holder has failed twice.
    pub fn describe_failure(&self) -> Option<String> {
        let describe_absence =
            || format!("none of the devices {} is reachable and holds it", self.holders.join(", "));
        (self.failure_count >= 2 * self.holders.len())
            .then(|| self.last_error.clone().unwrap_or_else(describe_absence))
    }

    /// Returns whether every holder has failed twice, and a copy has been refused.
    pub fn has_only_refused_copies(&self) -> bool {
        self.last_error.is_some() && self.describe_failure().is_some()
    }

    /// Starts again with the first holder, for a caller that now accepts other copies.
    pub fn reset_failures(&mut self) {
        (self.failure_count, self.last_error, self.pause_s) = (0, None, 0.0..0.0);
    }

    /// Returns the agent's own copy and the output of `verify_part`, if that passes `is_complete`.
    fn poll_local_copy<T>(
        &mut self,
        source: &mut impl ArchiveSource,
        verify_part: impl FnOnce(&[u8]) -> Result<T, LedgerError>,
        is_complete: impl FnOnce(&T) -> bool,
    ) -> Result<Option<(Vec<u8>, T)>, LedgerError> {
        let Some(holder) = &self.local_holder else { return Ok(None) };
        let PartStatus::Complete(bytes) = source.poll_part(holder, self.key)? else { return Ok(None) };
        self.local_holder = None;
        Ok(verify_part(&bytes).ok().filter(is_complete).map(|output| (bytes, output)))
    }

    /// Returns the part and the output of `verify_part`, once a copy has arrived that passes. A copy whose output fails
    /// `is_complete` is returned only after every holder has been asked, or [`SAMPLE_COUNT`] have given such certificates.
    pub fn poll_part<T>(
        &mut self,
        source: &mut impl ArchiveSource,
        (unix_s, may_use_radio): (f64, bool),
        mut verify_part: impl FnMut(&[u8]) -> Result<T, LedgerError>,
        is_complete: impl Fn(&T) -> bool,
    ) -> Result<Option<(Vec<u8>, T)>, LedgerError> {
        let local_copy = self.poll_local_copy(source, &mut verify_part, &is_complete)?;
        if local_copy.is_some() || !may_use_radio {
            return Ok(local_copy);
        }
        let holder_index = self.failure_count % self.holders.len();
        // A stored cycle still gets the results that other holders have, but not their times.
        let has_sample = self.key.region.is_none() && self.unfinished_count >= SAMPLE_COUNT;
        if let Some(bytes) = self.unfinished_copy.take_if(|_| holder_index == 0 || has_sample) {
            return verify_part(&bytes).map(|output| Some((bytes, output)));
        }
        let holder = &self.holders[holder_index];
        match source.poll_part(holder, self.key)? {
            PartStatus::Pending => return Ok(None),
            PartStatus::Unavailable => {}
            PartStatus::Complete(bytes) => match verify_part(&bytes) {
                Ok(output) => match is_complete(&output) {
                    true => return Ok(Some((bytes, output))),
                    false => {
                        self.unfinished_count += 1;
                        self.unfinished_copy =
                            self.unfinished_copy.take().into_iter().chain([bytes]).max_by_key(Vec::len)
                    }
                },
                Err(
                    error @ (LedgerError::Setting(_) | LedgerError::Database(_) | LedgerError::Storage(_)),
                ) => return Err(error),
                Err(error) => {
                    self.last_error = Some(format!("the copy from device {holder} was refused: {error}"))
                }
            },
        }
        self.failure_count += 1;
        if self.failure_count.is_multiple_of(self.holders.len()) && self.unfinished_copy.is_none() {
            let pass_index = self.failure_count / self.holders.len() - 1;
            let is_rare = self.is_old && pass_index > MAX_DOUBLING_COUNT as usize;
            self.pause_s =
                unix_s..unix_s + compute_pause_s(pass_index) * if is_rare { OLD_PAUSE_FACTOR } else { 1.0 };
        }
        Ok(None)
    }
}
