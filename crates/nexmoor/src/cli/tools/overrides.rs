//! The `--set` option.

#[derive(clap::Args)]
pub(super) struct Overrides {
    /// Override a workflow setting, such as absence_timeout=20s or groundwater.method=direct
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = nexmoor_plan::parse_override)]
    pub pairs: Vec<(String, String)>,
}
