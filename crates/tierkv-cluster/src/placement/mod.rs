//! Which node should own each namespace, and which nodes witness and monitor this one. All of it is a
//! function of the members, and only a hint.

mod assignment;
mod layout;
mod planner;
mod state;
mod witness_selection;

pub(crate) use self::layout::Layout;
pub(crate) use self::planner::Planner;
pub(crate) use self::state::Placement;
pub(crate) use self::witness_selection::{get_read_quorum, get_revocation_quorum};
