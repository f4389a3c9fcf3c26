//! The options by which the operator accepts what a plan or a rotation loses.

use nexmoor_core::manifest::Loss;

#[derive(clap::Args)]
pub(super) struct LossArguments {
    /// Allow narrower limits or a new field for the inputs. An input that the plan refuses stops counting
    #[arg(long)]
    drop_inputs: bool,
    /// Allow the plan to end or reassign this stored state, usage, cap or suspension. A refusal prints the name
    #[arg(long = "accept-loss", value_name = "NAME")]
    accepted_losses: Vec<String>,
}

impl LossArguments {
    /// Returns the names of the accepted losses.
    pub(super) fn into_names(self) -> Vec<String> {
        self.accepted_losses.into_iter().chain(self.drop_inputs.then(|| Loss::INPUTS.into())).collect()
    }
}
