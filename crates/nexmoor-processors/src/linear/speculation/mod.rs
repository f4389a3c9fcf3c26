//! The direct method without a phase of its own, for a varying part that is affine on a guessed box.
//!
//! A region condenses the right-hand side and its slopes onto its boundary. The root evaluates them, adds the corrections
//! of the other devices, and solves the rows above the regions. Those values are decided with the round, and each region
//! then solves its own rows. Values are rounded only as far as a proven lower bound on the smallest answer allows.

mod condensed;
mod region;
mod root;

use alloc::vec::Vec;

use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::stage::{
    Conclusion, Context, Expansion, Member, Payload, Resolution, SpeculatedTerms, Speculation, StageError,
    Verdict,
};
use nexmoor_core::{Mesh, ZoneId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::direct::factors::{Front, list_pivot_columns};
use super::encoding::Magnitude;
use super::real::Real;
use super::solver::{LinearSolve, decode_result};
use super::storage::get_step_error_share;
use super::system::{find_region, get_zones};

/// The share of the predicted smallest answer's tolerance that the rounding of the coefficients may take.
const COEFFICIENT_SHARE: f64 = 0.12;

/// With more rows on a region's boundary on average, three columns delay the summaries by more than a phase with one takes.
/// journal/decisions/speculation.md has the measurement.
const MAX_BOUNDARY_ROW_COUNT: usize = 40;

/// The error that rounding may add to each coefficient of a region's boundary. Without one, the region selects it.
type Precision = Option<Magnitude>;

/// What a conclusion keeps for the regions and for the next guess.
#[derive(Default, Serialize, Deserialize)]
struct State {
    next_precision: Precision,
    /// After a hit: the error that a region may add by its own inputs and rounding, and the values above the regions.
    solution: Option<(Magnitude, Payload)>,
}

fn wrap_value(value: &impl Serialize) -> Payload {
    Payload { reals: Vec::new(), bytes: encode_value(value) }
}

fn unwrap_value<T: DeserializeOwned>(payload: &Payload) -> Option<T> {
    decode_value(&payload.bytes)
}

impl<T: Real> LinearSolve<T> {
    /// Returns the factor by which rounding for the radio is finer than the answers need.
    fn get_rounding_share(&self, mesh: &Mesh) -> f64 {
        if self.system.has_storage() { get_step_error_share(mesh.get_policy()) } else { 1.0 }
    }

    /// Returns the fronts of `region` and the zones in it, or without one those above the regions, parents first.
    fn list_fronts(&self, mesh: &Mesh, region: Option<ZoneId>) -> Option<Vec<&Front<T>>> {
        let is_listed = |zone| find_region(mesh, zone) == region;
        self.direct.factors.load_fronts(mesh, &is_listed).ok()?;
        get_zones(mesh)
            .filter(|zone| is_listed(*zone))
            .map(|zone| self.direct.factors.get_front(mesh, zone).ok())
            .collect()
    }
}

impl<T: Real> Speculation for LinearSolve<T> {
    fn guess(&self, context: &Context<'_>, state: Option<&Payload>, _: Option<&Payload>) -> Option<Payload> {
        let (mesh, is_retry) = (context.mesh, context.contributor_count > 0);
        // Each row above the regions is on about two boundaries.
        let row_count = 2 * list_pivot_columns(&self.list_fronts(mesh, None)?).count();
        (is_retry || row_count <= MAX_BOUNDARY_ROW_COUNT * mesh.get_regions().len()).then_some(())?;
        Some(wrap_value(&state.and_then(unwrap_value::<State>).unwrap_or_default().next_precision))
    }

    fn reduce_region(
        &self,
        context: &Context<'_>,
        guess: &Payload,
        region: ZoneId,
        members: &[Member<'_>],
        upstream: Option<&Expansion>,
    ) -> Option<(Payload, Option<Expansion>)> {
        Some((self.condense_region(context, unwrap_value(guess)?, (region, members), upstream?)?, None))
    }

    fn conclude(
        &self,
        context: &Context<'_>,
        terms: &SpeculatedTerms<'_>,
    ) -> (Conclusion, Option<Resolution>) {
        let needs_phases =
            self.system.storage.as_ref().is_some_and(|storage| storage.needs_other_steps(context));
        let upstream = terms.upstream.filter(|_| !needs_phases);
        let solved = upstream.and_then(|upstream| self.solve_separators(context, &terms.regions, upstream));
        let (verdict, state) = solved.unwrap_or_else(|| {
            let next_precision =
                terms.regions.iter().flatten().find_map(|(guess, _)| unwrap_value(guess)).flatten();
            (Verdict::Miss, State { next_precision, solution: None })
        });
        // Once the upstream stage is done, a retry condenses its exact values with the precision that is now known.
        let is_retried = verdict == Verdict::Miss && upstream.is_some() && !terms.is_retry;
        let verdict = if is_retried { Verdict::Retry(wrap_value(&state.next_precision)) } else { verdict };
        (Conclusion { verdict, state: wrap_value(&state) }, None)
    }

    fn evaluate_region<'a>(
        &self,
        context: &Context<'_>,
        conclusion: &Conclusion,
        region: ZoneId,
        list_members: &dyn Fn() -> Result<Vec<Member<'a>>, StageError>,
    ) -> Result<Vec<Payload>, StageError> {
        let (Verdict::Hit(result), Some(State { solution: Some((max_error, separators)), .. })) =
            (&conclusion.verdict, unwrap_value(&conclusion.state))
        else {
            return Err("the conclusion is malformed".into());
        };
        let (mesh, (_, accuracy)) = (context.mesh, decode_result(result)?);
        let solution =
            self.solve_region(context, region, &list_members()?, &separators, max_error.to_value())?;
        let encode_cell = |cell: ZoneId| {
            let values = Vec::from_iter(
                self.system.get_zone_rows(mesh, cell).map(|row| solution[row as usize].to_f64()),
            );
            self.encode_cell(context, accuracy, cell, &values)
        };
        Ok(mesh.get_zone_cells(region).map(encode_cell).collect())
    }
}
