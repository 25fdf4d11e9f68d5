//! Nodes that cannot reach each other while both reach a third one.

use crate::bank::Bank;
use crate::client::Client;
use crate::harness::{PEER_PORT_OFFSET, Sandbox, fetch_metric, wait_until};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

const NODE_COUNT: usize = 4;
/// The handshake's magic and version, and the length and checksum of its hello.
const HELLO_OFFSET: usize = 16;

/// A proxy in front of each node's peer port. It passes no bytes between the nodes of a cut pair, and reports no error.
struct Network {
    addresses: Vec<String>,
    cut_pairs: Mutex<BTreeSet<[usize; 2]>>,
}

impl Network {
    async fn start_proxies(first_peer_port: u16) -> Arc<Self> {
        let mut listeners = Vec::new();
        for _ in 0..NODE_COUNT {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let addresses = listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect();
        let network = Arc::new(Self { addresses, cut_pairs: Mutex::default() });
        for (index, listener) in listeners.into_iter().enumerate() {
            let network = Arc::clone(&network);
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(Arc::clone(&network).serve_connection(stream, index, first_peer_port + index as u16));
                }
            });
        }
        network
    }

    async fn serve_connection(self: Arc<Self>, mut dialer: TcpStream, index: usize, port: u16) -> io::Result<()> {
        // The hello starts with the length and the text of the dialer's advertised address.
        let mut prefix = [0; HELLO_OFFSET + 1];
        dialer.read_exact(&mut prefix).await?;
        let mut address = vec![0; prefix[HELLO_OFFSET].into()];
        dialer.read_exact(&mut address).await?;
        let dialer_index = self.addresses.iter().position(|known| known.as_bytes() == address).unwrap();
        let mut acceptor = TcpStream::connect(("127.0.0.1", port)).await?;
        acceptor.write_all(&[&prefix[..], &address].concat()).await?;
        dialer.set_nodelay(true).and(acceptor.set_nodelay(true))?;
        let pair = [index.min(dialer_index), index.max(dialer_index)];
        let (dialer_input, dialer_output) = dialer.into_split();
        let (acceptor_input, acceptor_output) = acceptor.into_split();
        tokio::select! {
            result = self.copy_bytes(pair, dialer_input, acceptor_output) => result,
            result = self.copy_bytes(pair, acceptor_input, dialer_output) => result,
        }
    }

    async fn copy_bytes(&self, pair: [usize; 2], mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        while let size_bytes @ 1.. = from.read(&mut buffer).await? {
            while self.cut_pairs.lock().unwrap().contains(&pair) {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
            to.write_all(&buffer[..size_bytes]).await?;
        }
        Ok(())
    }
}

#[test]
fn test_node_that_reaches_one_peer_serves_every_request() {
    let sandbox = Sandbox::new();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.unwrap();
    let first_peer_port = sandbox.first_port + PEER_PORT_OFFSET;
    let network = runtime.block_on(Network::start_proxies(first_peer_port));
    let (_stop_proxies, stopped) = tokio::sync::oneshot::channel::<()>();
    std::thread::spawn(move || runtime.block_on(stopped));
    let spawn_node = |index: usize| {
        let port = first_peer_port + index as u16;
        let address = &network.addresses[index];
        let join = &network.addresses[0];
        let arguments = format!("--peer-listen 127.0.0.1:{port} --advertise {address} --join {join}");
        sandbox.spawn_node(index as u16, &format!("{arguments} --split-write-rate 50"))
    };
    let _nodes: Vec<_> = (0..NODE_COUNT).map(spawn_node).collect();
    let urls: Vec<_> = (0..NODE_COUNT).map(|index| sandbox.get_url(index)).collect();
    wait_until("init succeeds", || sandbox.run_command(&format!("init --endpoint {}", urls[0])).status.success());
    let wait_until_healthy = || {
        wait_until("every node answers node 0, and every group is replicated", || {
            let status = sandbox.query_json(&urls[0], "status");
            let up_count = status["nodes"].as_array().into_iter().flatten().filter(|node| node["up"] == true).count();
            up_count == NODE_COUNT && status["under_replicated_group_count"] == 0
        });
    };
    wait_until_healthy();
    // No client can avoid the partition through another gateway.
    let create_client = || Client::new(vec![urls[0].clone()]);
    let mut bank = Bank::start_load(create_client);

    for cut_pairs in [[[0, 1], [0, 2]], [[0, 2], [0, 3]]] {
        *network.cut_pairs.lock().unwrap() = cut_pairs.into();
        wait_until_healthy();
        bank.wait_for_progress();
        wait_until("node 0 uses two detours", || fetch_metric(&urls[0], "coppice_relayed_peers") == 2.0);
    }
    bank.assert_balances(create_client());
    wait_until("the replicas are equal", || {
        sandbox.query_json(&urls[0], "admin check-replicas")["is_consistent"] == true
    });

    network.cut_pairs.lock().unwrap().clear();
    wait_until("the detours have ended", || {
        wait_until_healthy();
        urls.iter().all(|url| fetch_metric(url, "coppice_relayed_peers") == 0.0)
    });
}
