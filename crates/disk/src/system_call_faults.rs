//! Failures of system calls, for tests.

/// Makes the system call `call_number` fail with `error_number` on the calling thread, and those that it spawns.
pub(crate) fn inject_error(call_number: libc::c_long, error_number: i32) {
    let build_instruction = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut filter = [
        build_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        build_instruction(libc::BPF_JMP | libc::BPF_JEQ, call_number as u32, 1),
        build_instruction(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | error_number as u32, 0),
        build_instruction(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ];
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: the kernel copies `program`, whose length is that of `filter`.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize), 0);
        assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER as usize, &raw const program), 0);
    }
}
