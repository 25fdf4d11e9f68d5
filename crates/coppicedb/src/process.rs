//! Settings and resources of the operating system process.

use crate::options::{LogFormat, LogOptions};
use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::sync::{Arc, atomic::AtomicBool};
use std::{fs, io, io::IsTerminal, num::NonZeroUsize, path::Path, time::Duration};

/// Background work gets about a quarter of a core that it has to share with request handling.
const BACKGROUND_NICE_VALUE: i32 = 5;
/// Longer than the default, which is at most 3 ms.
const BACKGROUND_TIME_SLICE: Duration = Duration::from_millis(4);
/// A tenth of a core that it has to share with request handling, which is twice what a checkpoint or a merge needs at
/// the peak of `purlane`. See `journal/decisions/1021-the-priority-of-merges.md`.
const BATCH_NICE_VALUE: i32 = 10;
/// About one step of a merge.
const BATCH_TIME_SLICE: Duration = Duration::from_micros(300);
const SHORT_TIME_SLICE: Duration = Duration::from_micros(200);
const MAX_RESERVED_DESCRIPTOR_COUNT: u64 = 16_384;
const STOP_SIGNALS: [i32; 2] = [SIGINT, SIGTERM];

/// Makes a panic on any thread end the process, so that no node lives on without one of its threads.
pub fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        exit_immediately(101);
    }));
}

/// Ends the process. Unlike `std::process::exit`, it runs no exit handler of a C library under running threads.
pub fn exit_immediately(status: i32) -> ! {
    // The instrumented binary of scripts/build-optimized would write its profile in an exit handler.
    #[cfg(instrumented)]
    {
        unsafe extern "C" {
            safe fn __llvm_profile_write_file() -> i32;
        }
        __llvm_profile_write_file();
    }
    signal_hook::low_level::exit(status)
}

/// Raises the soft limit on open files to the hard limit.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // A refusal leaves the old limit, from which the connection limit is then derived.
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
}

pub fn get_open_file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Grows the descriptor table while the process has one thread. With several, Linux blocks each call that opens a
/// descriptor for an RCU grace period whenever the table doubles.
pub fn grow_descriptor_table() {
    let highest_descriptor = get_open_file_limit().min(MAX_RESERVED_DESCRIPTOR_COUNT) - 1;
    rustix::io::fcntl_dupfd_cloexec(io::stderr(), highest_descriptor as i32).ok();
}

/// Makes every file and directory that the process creates accessible only to its user, also those of libraries.
pub fn restrict_file_modes() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
}

/// Lowers the CPU priority of the calling thread, and lets any thread that wakes preempt it.
pub fn lower_thread_priority() {
    set_scheduling(libc::SCHED_OTHER, BACKGROUND_NICE_VALUE, BACKGROUND_TIME_SLICE);
}

/// Lowers the CPU priority of the calling thread further than [`lower_thread_priority`], and keeps it from preempting
/// another thread when it wakes.
pub fn set_batch_scheduling() {
    set_scheduling(libc::SCHED_BATCH, BATCH_NICE_VALUE, BATCH_TIME_SLICE);
}

/// Lets the calling thread preempt others when it wakes, without giving it a larger share of the CPU.
pub fn shorten_time_slice() {
    set_scheduling(libc::SCHED_OTHER, 0, SHORT_TIME_SLICE);
}

/// Since Linux 6.12, a thread that wakes preempts one with a longer time slice. Earlier versions ignore `time_slice`.
fn set_scheduling(policy: i32, nice_increment: i32, time_slice: Duration) {
    // The calling thread can have inherited an increment, so the main thread has the base.
    let base_nice_value = rustix::process::getpriority_process(Some(rustix::process::getpid())).unwrap_or(0);
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: base_nice_value + nice_increment,
        sched_priority: 0,
        sched_runtime: time_slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, whose `size` is its size.
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) } != 0 {
        tracing::warn!(error = %io::Error::last_os_error(), nice_increment, ?time_slice, "cannot set a thread's scheduling");
    }
}

pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// Returns the machine's memory, or the lowest limit of this process's cgroup and its ancestors.
pub fn get_memory_limit_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let machine_bytes = system.totalram as u64 * u64::from(system.mem_unit);
    let membership = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup = membership.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or("");
    read_cgroup_limit_bytes(Path::new("/sys/fs/cgroup"), Path::new(cgroup)).unwrap_or(u64::MAX).min(machine_bytes)
}

/// Above `memory.high` the kernel throttles a process, so it counts like `memory.max`. `cgroup` is relative to `root`.
fn read_cgroup_limit_bytes(root: &Path, cgroup: &Path) -> Option<u64> {
    let paths = cgroup.ancestors().flat_map(|path| [path.join("memory.max"), path.join("memory.high")]);
    paths
        .chain(["memory/memory.limit_in_bytes".into()])
        .filter_map(|path| fs::read_to_string(root.join(path)).ok()?.trim().parse().ok())
        .min()
}

/// Returns a flag that SIGINT and SIGTERM set.
pub fn register_stop_flag() -> io::Result<Arc<AtomicBool>> {
    let flag = Arc::default();
    for signal in STOP_SIGNALS {
        signal_hook::flag::register(signal, Arc::clone(&flag))?;
    }
    Ok(flag)
}

/// Returns a flag that is set. Until it is cleared, SIGINT and SIGTERM end the process at once with status 0.
pub fn register_immediate_exit() -> io::Result<Arc<AtomicBool>> {
    let flag = Arc::new(AtomicBool::new(true));
    for signal in STOP_SIGNALS {
        signal_hook::flag::register_conditional_shutdown(signal, 0, Arc::clone(&flag))?;
    }
    Ok(flag)
}

/// Returns whether the reader of standard output has gone, as in `coppice tree TABLE | head`.
pub fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.chain().count() == 1
        && error.downcast_ref::<io::Error>().is_some_and(|e| e.kind() == io::ErrorKind::BrokenPipe)
}

/// Sends log events to standard error.
pub fn initialize_logging(options: &LogOptions) {
    let subscriber = tracing_subscriber::fmt()
        .with_writer(io::stderr)
        .with_max_level(options.log_level)
        .log_internal_errors(false)
        .with_target(false);
    match options.log_format {
        LogFormat::Text => subscriber.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => subscriber.json().flatten_event(true).init(),
    }
}

#[cfg(test)]
mod tests {
    use super::{BATCH_NICE_VALUE, lower_thread_priority, read_cgroup_limit_bytes, set_batch_scheduling};
    use std::{fs, path::Path};

    #[test]
    fn test_batch_scheduling_replaces_a_lowered_priority_of_the_calling_thread_only() {
        // SAFETY: the call has no pointer argument.
        let read_scheduling =
            || (unsafe { libc::sched_getscheduler(0) }, rustix::process::getpriority_process(None).unwrap());
        let (policy, nice_value) = read_scheduling();
        let thread = std::thread::spawn(move || {
            lower_thread_priority();
            set_batch_scheduling();
            read_scheduling()
        });
        assert_eq!(thread.join().unwrap(), (libc::SCHED_BATCH, (nice_value + BATCH_NICE_VALUE).min(19)));
        assert_eq!(read_scheduling(), (policy, nice_value));
    }

    #[test]
    fn test_memory_limit_is_the_lowest_maximum_or_throttling_limit() {
        let (root, cgroup) = (tempfile::TempDir::new().unwrap(), Path::new("slice/service"));
        fs::create_dir_all(root.path().join(cgroup)).unwrap();
        for (file_name, content, expected_bytes) in [
            ("slice/service/memory.max", "max\n", None),
            ("slice/memory.max", "3000\n", Some(3_000)),
            ("slice/service/memory.high", "2000\n", Some(2_000)),
            ("memory.high", "1000\n", Some(1_000)),
        ] {
            fs::write(root.path().join(file_name), content).unwrap();
            assert_eq!(read_cgroup_limit_bytes(root.path(), cgroup), expected_bytes, "file_name={file_name}");
        }
    }
}
