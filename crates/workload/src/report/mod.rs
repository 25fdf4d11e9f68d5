//! Measurements, and their merging over threads and processes.

mod latencies;
mod recorder;
mod step;
mod stream;
mod summary;
mod timeline;
mod verification;

pub use latencies::{Latencies, RequestClass};
pub(crate) use recorder::{Completion, Measurements, Recorder, RequestResult};
pub use step::StepSummary;
pub use stream::StreamSummary;
pub(crate) use summary::merge_summary_files;
pub use summary::{ErrorCounts, Headline, HistorySummary, Summary};
pub use timeline::TimelineEntry;
pub use verification::{Verification, Violations};
