//! Experiment: the server's CPU for a 700-byte request and a 2,700-byte response, with epoll and with io_uring.

use io_uring::{IoUring, opcode, types};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;

const REQUEST_COUNT: usize = 200_000;
static RESPONSE: [u8; 2_700] = [1; 2_700];

fn serve_with_epoll(mut sockets: &[TcpStream]) {
    let (epoll, mut buffer) = (unsafe { libc::epoll_create1(0) }, [0; 4_096]);
    for (index, socket) in sockets.iter().enumerate() {
        let mut event =
            libc::epoll_event { events: (libc::EPOLLIN | libc::EPOLLOUT | libc::EPOLLET) as u32, u64: index as u64 };
        unsafe { libc::epoll_ctl(epoll, libc::EPOLL_CTL_ADD, socket.as_raw_fd(), &mut event) };
    }
    let (mut events, mut count) = ([libc::epoll_event { events: 0, u64: 0 }; 256], 0);
    let sockets = &mut sockets;
    while count < REQUEST_COUNT {
        let length = unsafe { libc::epoll_wait(epoll, events.as_mut_ptr(), 256, -1) } as usize;
        let ready = events[..length].iter().filter(|event| event.events & libc::EPOLLIN as u32 != 0);
        ready.clone().for_each(|event| assert_eq!((&sockets[event.u64 as usize]).read(&mut buffer).unwrap(), 700));
        count += ready.map(|event| (&sockets[event.u64 as usize]).write_all(&RESPONSE).unwrap()).count();
    }
}

fn serve_with_io_uring(sockets: &[TcpStream]) {
    let mut ring: IoUring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(1_024).unwrap();
    ring.submitter().register_files(&sockets.iter().map(AsRawFd::as_raw_fd).collect::<Vec<_>>()).unwrap();
    let buffers = vec![0_u8; 256 * 1_024].leak().as_mut_ptr();
    let skip = io_uring::squeue::Flags::SKIP_SUCCESS;
    let mut entries = vec![opcode::ProvideBuffers::new(buffers, 1_024, 256, 0, 0).build().flags(skip)];
    entries.extend(
        (0..sockets.len() as u32)
            .map(|index| opcode::RecvMulti::new(types::Fixed(index), 0).build().user_data(index.into())),
    );
    let mut count = 0;
    while count < REQUEST_COUNT {
        unsafe { ring.submission().push_multiple(&std::mem::take(&mut entries)).unwrap() };
        ring.submit_and_wait(1).unwrap();
        for completion in ring.completion() {
            assert_eq!(completion.result(), 700);
            let id = io_uring::cqueue::buffer_select(completion.flags()).unwrap();
            entries.push(
                opcode::ProvideBuffers::new(buffers.wrapping_add(usize::from(id) * 1_024), 1_024, 1, 0, id)
                    .build()
                    .flags(skip),
            );
            let socket = types::Fixed(completion.user_data() as u32);
            entries.push(opcode::Send::new(socket, RESPONSE.as_ptr(), 2_700).build().flags(skip));
            count += 1;
        }
    }
}

fn pin_thread(cpu: usize) {
    let mut set = unsafe { std::mem::zeroed() };
    unsafe {
        libc::CPU_SET(cpu, &mut set);
        libc::sched_setaffinity(0, size_of_val(&set), &set);
    }
}

fn read_cpu_microseconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// The argument is the first of three CPUs.
fn main() {
    let cpu: usize = std::env::args().nth(1).unwrap().parse().unwrap();
    pin_thread(cpu);
    for (connection_count, uses_ring) in [64, 4].into_iter().flat_map(|count| [(count, false), (count, true)].repeat(3))
    {
        let (listener, mut sockets) = (TcpListener::bind("127.0.0.1:0").unwrap(), Vec::new());
        for client_index in 1..=2 {
            let connect = |_| {
                let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
                sockets.push(listener.accept().unwrap().0);
                sockets.last().unwrap().set_nodelay(true).unwrap();
                client
            };
            let clients: Vec<_> = (0..connection_count / 2).map(connect).collect();
            std::thread::spawn(move || {
                pin_thread(cpu + client_index);
                clients.iter().try_for_each(|mut client| client.write_all(&[1; 700]))?;
                clients.iter().cycle().try_for_each(|mut client| {
                    client.read_exact(&mut [0; 2_700]).and_then(|()| client.write_all(&[1; 700]))
                })
            });
        }
        let start = read_cpu_microseconds();
        if uses_ring {
            serve_with_io_uring(&sockets)
        } else {
            serve_with_epoll(&sockets)
        }
        println!(
            "connections={connection_count} io_uring={uses_ring}: {:.2} us",
            (read_cpu_microseconds() - start) / REQUEST_COUNT as f64
        );
    }
}
