//! A device's part as a member of a root committee, which combines the regions' values.

mod driver;
mod leader;
mod member;
mod proposal;
mod replacement;

pub(crate) use self::leader::RootLeader;
pub(crate) use self::member::RootMember;
pub(super) use self::member::compute_conclusion;
pub(super) use self::proposal::finish_surveys;
