//! Records a restore point for each second, and proves what it can about its real time.

pub(crate) mod bounds;
pub(crate) mod clock;
mod controller_outage;
mod group_clocks;
pub(crate) mod missing_points;
mod ordered_point;
pub(crate) mod point_log;
pub(crate) mod samples;
