//! Changes the results of single system calls, through seccomp's notifications.

#![allow(dead_code, reason = "each test program uses a part of it")]

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::{fs, mem, slice, thread};

pub const IO_ERROR: i64 = -libc::EIO as i64;

/// A system call on a file, which waits for its handler.
pub struct Call {
    pub number: libc::c_long,
    pub thread_name: String,
    pub path: PathBuf,
    pub arguments: [u64; 6],
}

pub fn is_scrubber_read(call: &Call) -> bool {
    call.thread_name == "scrub"
}

/// Executes a `pread64`, and flips a bit in the middle of its result.
pub fn read_wrong_bytes(call: &Call) -> i64 {
    let [_, address, size_bytes, offset, ..] = call.arguments;
    // SAFETY: the calling thread is blocked, and has passed this buffer to be written.
    let buffer = unsafe { slice::from_raw_parts_mut(address as *mut u8, size_bytes as usize) };
    let read_bytes = fs::File::open(&call.path).unwrap().read_at(buffer, offset).unwrap();
    buffer[read_bytes / 2] ^= 1;
    read_bytes as i64
}

pub fn is_table_call(call: &Call) -> bool {
    call.path.parent().is_some_and(|directory| directory.ends_with("tables"))
}

pub fn is_manifest_call(call: &Call) -> bool {
    call.path.extension().is_some_and(|extension| extension == "manifest")
}

/// Runs `test` on a new thread. Each system call `call_number` of that thread, and of those that it spawns, is passed
/// to `handle_call`. That returns the call's result or negative error number, or `None` to execute it.
pub fn intercept_calls(
    call_number: libc::c_long,
    handle_call: impl FnMut(&Call) -> Option<i64> + Send + 'static,
    test: impl FnOnce() + Send,
) {
    intercept_several_calls(&[call_number], handle_call, test);
}

/// Like [`intercept_calls`], for each of `call_numbers`.
pub fn intercept_several_calls(
    call_numbers: &[libc::c_long],
    mut handle_call: impl FnMut(&Call) -> Option<i64> + Send + 'static,
    test: impl FnOnce() + Send,
) {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let listener: OwnedFd = receiver.recv().unwrap();
        while answer_call(&listener, &mut handle_call) {}
    });
    let run_test = move || {
        sender.send(install_filter(call_numbers)).unwrap();
        test();
    };
    thread::scope(|scope| scope.spawn(run_test).join().unwrap());
}

/// Runs `test` while each call fails that would allocate a block below `directory`.
pub fn run_on_full_volume(directory: &Path, test: impl FnOnce() + Send) {
    let directory = directory.to_owned();
    let refuse_allocation = move |call: &Call| {
        let [_, _, size_bytes, offset, ..] = call.arguments;
        let is_overwrite = call.number == libc::SYS_pwrite64
            && call.path.metadata().is_ok_and(|file| offset + size_bytes <= file.len());
        let needs_block = call.number == libc::SYS_linkat || (call.path.starts_with(&directory) && !is_overwrite);
        needs_block.then_some(-libc::ENOSPC as i64)
    };
    let call_numbers = [libc::SYS_write, libc::SYS_pwrite64, libc::SYS_fallocate, libc::SYS_linkat];
    intercept_several_calls(&call_numbers, refuse_allocation, test);
}

/// Runs `test`. Every merge finds the volume full, until `test` sets its argument.
pub fn run_without_merges(test: impl FnOnce(&AtomicBool) + Send) {
    let may_merge = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&may_merge);
    let refuse_write = move |call: &Call| {
        (call.thread_name == "merge" && !flag.load(Ordering::SeqCst)).then_some(-libc::ENOSPC as i64)
    };
    intercept_calls(libc::SYS_pwrite64, refuse_write, || test(&may_merge));
}

fn install_filter(call_numbers: &[libc::c_long]) -> OwnedFd {
    let build_instruction = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut filter = vec![build_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0)];
    for &call_number in call_numbers {
        filter.push(build_instruction(libc::BPF_JMP | libc::BPF_JEQ, call_number as u32, 1));
        filter.push(build_instruction(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0));
    }
    filter.push(build_instruction(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0));
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: the kernel copies `program`, whose length is that of `filter`, and returns a new descriptor.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize), 0);
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER;
        let descriptor = libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program);
        assert!(descriptor >= 0, "cannot install a seccomp filter: {}", std::io::Error::last_os_error());
        OwnedFd::from_raw_fd(descriptor as i32)
    }
}

/// Returns false once no thread has the filter.
fn answer_call(listener: &OwnedFd, handle_call: &mut impl FnMut(&Call) -> Option<i64>) -> bool {
    let mut event = libc::pollfd { fd: listener.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: each call receives the structure that it expects, and zeros are a valid notification.
    unsafe {
        let mut request: libc::seccomp_notif = mem::zeroed();
        libc::poll(&raw mut event, 1, -1);
        if event.revents & libc::POLLIN == 0
            || libc::ioctl(event.fd, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut request) != 0
        {
            return event.revents & libc::POLLHUP == 0;
        }
        let arguments = request.data.args;
        let thread_name = fs::read_to_string(format!("/proc/self/task/{}/comm", request.pid)).unwrap_or_default();
        let path = fs::read_link(format!("/proc/self/fd/{}", arguments[0])).unwrap_or_default();
        let mut response = libc::seccomp_notif_resp { id: request.id, val: 0, error: 0, flags: 0 };
        match handle_call(&Call {
            number: request.data.nr.into(),
            thread_name: thread_name.trim().to_owned(),
            path,
            arguments,
        }) {
            None => response.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
            Some(error @ ..0) => response.error = error as i32,
            Some(value) => response.val = value,
        }
        libc::ioctl(event.fd, libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut response);
    }
    true
}
