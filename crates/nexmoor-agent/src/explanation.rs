//! What each partial answer means to an operator, and what to do about it.
//!
//! The API, `nexmoor status` and the dashboard all show these texts.

use nexmoor_core::Reason;

/// The meaning of a [`Reason`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Explanation {
    /// Why the answer is partial.
    pub cause: &'static str,
    /// What to do.
    pub remedy: &'static str,
}

/// Returns the meaning of `reason`.
pub fn explain_reason(reason: Reason) -> Explanation {
    let (cause, remedy) = match reason {
        Reason::CatchingUp => (
            "The agent has started and waits for a decided round that confirms it.",
            "Wait for that round. A new mesh needs `nexmoor start` first. If it persists, read the problems in `nexmoor status`.",
        ),
        Reason::NoRound => (
            "The round has not started, or its result has not arrived yet.",
            "Submit an input, and wait for the scheduled round at the end of the input window.",
        ),
        Reason::InProgress => ("The mesh is computing this stage.", "Wait for the round to finish."),
        Reason::WaitingForUpstream => (
            "A stage that this one reads is not settled at this device.",
            "Read the reason of the first partial stage.",
        ),
        Reason::MissingDevices => (
            "The missing devices may hold acknowledged inputs that no reachable device has, or too few devices are present.",
            "Restore their power and radio, submit again at those that report input_conflict, or drop their inputs with `nexmoor suspend DEVICE...` or \
             `nexmoor suspend --farm FARM`. If the workflow has stored state and no holder of their region's table returns, \
             plan a new epoch that declares them lost.",
        ),
        Reason::NoContributors => ("No device has an input.", "Submit an input with `nexmoor submit`."),
        Reason::MissingParameter => {
            ("A parameter that this stage needs has no value.", "Set it with `nexmoor set-parameter`.")
        }
        Reason::UnknownValues => (
            "Lost devices may have acknowledged other parameters and suspensions, or bound a later cycle than the stored state includes. \
             Or the switch has met an unsaved binding round, and has computed it again.",
            "Check the values in `nexmoor status`, and run `nexmoor update-manifest PLAN --keep-values`, which also \
             continues the state. Or set them with \
             `nexmoor set-parameter` and `nexmoor suspend --replace`, and pass --reset-values for the rest.",
        ),
        Reason::StatePending => (
            "The stage reads the state after the last binding round, which some region has not stored yet.",
            "Wait for the next round. If this lasts, restore the devices that are absent, or plan a new epoch that \
             declares them lost, which keeps the state.",
        ),
        Reason::StateLost => (
            "The state that this stage reads is lost, as after the loss of every disk that held a region's part, or a failure of the stage.",
            "Write the current state into the initial values of the stage that the detail names, raise its state_version, \
             and run `nexmoor plan` and `nexmoor update-manifest`. If the detail says that the state is an estimate, \
             `nexmoor plan --accept-loss exact_state` continues from that instead.",
        ),
        Reason::ClockBehindState => (
            "The clocks have stepped back behind the time of a stored state. Either they are behind now, or they were ahead.",
            "If the clocks are wrong, set them. If this reason remains, the state may include time that never \
             passed: write the true state into the initial values of the stage that the detail names and raise its \
             state_version, or keep its values with a new epoch.",
        ),
        Reason::Infeasible => (
            "The problem has no solution, as when the devices' minimums add up to more than the quota.",
            "Correct the minimums of the devices that the detail names, or raise the quota or cap.",
        ),
        Reason::NewerInput => (
            "This device holds an input or a parameter that is newer than the answer.",
            "Wait for the next round, which includes it. The binding round of this cycle stays valid.",
        ),
        Reason::InputConflict => (
            "Nothing shows whether the input on this device's disk or the one in the mesh is the latest, as after a \
             restored disk or a new epoch.",
            "Submit the current input again, or withdraw it with `nexmoor submit --delete`.",
        ),
        Reason::RoundOverdue => (
            "The next scheduled round is late, so this answer is out of date.",
            "Check this device's clock, and read the problems in `nexmoor status`.",
        ),
        Reason::CorruptNeighbor => (
            "A neighbor sends corrupt data, and this device has too few independent links to be guaranteed \
             correct against it.",
            "Repair or suspend that neighbor, or add links. weak_nodes = \"settle_if_verified\" settles on the \
             certificate alone.",
        ),
        Reason::WeakTopology => (
            "This device has too few independent links, and weak_nodes is \"always_partial\".",
            "Add the links that `nexmoor plan` suggests. weak_nodes = \"settle_if_verified\" settles on the \
             certificate alone.",
        ),
        Reason::NotCounted => (
            "The mesh excluded this device for sending corrupt data, so its input is not in the answer.",
            "Repair its firmware. It counts again once it sends valid data.",
        ),
        Reason::Unverified => (
            "This stage's method cannot be verified against corrupt devices.",
            "Choose a certified method, or set assume_no_corrupt_devices = true in the workflow.",
        ),
        Reason::NotConverged => (
            "The error bound is above the workflow's tolerance.",
            "Wait for more iterations, or choose a faster method for this stage.",
        ),
        Reason::ProcessorError => (
            "The stage's processor returned an error or a non-finite value.",
            "Read the answer's detail, and correct the stage's settings or the processor.",
        ),
        Reason::OutOfRange => (
            "A head is outside the range in which the aquifer model is valid. A well may run dry.",
            "Pump less near the row that the detail names, or import the model again with the actual pumping.",
        ),
    };
    Explanation { cause, remedy }
}
