//! The load generator behind `coppice bench`, and the history checker.
//!
//! The generator speaks only DynamoDB's wire protocol, so it runs against any endpoint. `bench` sequences the phases,
//! `driver` paces requests, `game` and `history_traffic` choose them and check their answers, `client` sends them, and
//! `report` measures them. [`history`] depends on none of these.

/// Appends formatted text to a `String`, which cannot fail.
macro_rules! append {
    ($buffer:expr, $($arguments:tt)*) => {{
        let _ = std::fmt::Write::write_fmt(&mut *$buffer, format_args!($($arguments)*));
    }};
}

mod arguments;
mod bench;
mod client;
mod context;
mod driver;
mod game;
pub mod history;
mod history_traffic;
mod report;
mod schedule;
mod stream_consumer;
mod threads;
mod timer;

pub use arguments::{BenchArguments, IndexKind, IndexReads, Phase, StreamView, Variant, Workload};
pub use bench::{Progress, run_bench, run_bench_with_progress};
pub use report::{
    ErrorCounts, Headline, HistorySummary, Latencies, RequestClass, StepSummary, StreamSummary, Summary, TimelineEntry,
    Verification, Violations,
};
