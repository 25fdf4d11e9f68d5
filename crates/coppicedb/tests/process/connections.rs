//! Client connections that move between the threads of a node, or that it closes at their limit.

use crate::harness::{Process, Sandbox, TIMEOUT, find_metric, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::{fs, net::TcpStream, sync::Arc};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

const CONNECTION_COUNT: usize = 8;

trait Stream: Read + Write {}
impl<T: Read + Write> Stream for T {}

/// More than a node with 256 MB admits without a signature.
const EXCESS_CONNECTION_COUNT: usize = 300;

/// One socket. Unlike an HTTP client, it cannot hide a closed connection by opening another.
struct Connection(BufReader<Box<dyn Stream>>);

impl Connection {
    fn open(port: u16, tls_config: Option<&Arc<ClientConfig>>) -> Self {
        let socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
        socket.set_nodelay(true).and_then(|()| socket.set_read_timeout(Some(TIMEOUT))).unwrap();
        Self(BufReader::new(match tls_config {
            Some(config) => {
                let session = ClientConnection::new(Arc::clone(config), "localhost".try_into().unwrap()).unwrap();
                Box::new(StreamOwned::new(session, socket))
            }
            None => Box::new(socket),
        }))
    }

    fn send_text(&mut self, text: &str) {
        self.0.get_mut().write_all(text.as_bytes()).unwrap();
    }

    /// Returns the body of the next response, which must be a success.
    fn read_body(&mut self) -> String {
        let head: Vec<_> = self.0.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).expect("no response");
        let mut body = String::new();
        self.0.by_ref().take(length.parse().unwrap()).read_to_string(&mut body).unwrap();
        assert_eq!(head[0], "HTTP/1.1 200 OK", "body={body}");
        body
    }

    fn fetch_metrics(&mut self) -> String {
        self.send_text("GET /metrics HTTP/1.1\r\nhost: localhost\r\n\r\n");
        self.read_body()
    }

    fn fetch_metric(&mut self, name: &str) -> f64 {
        find_metric(&self.fetch_metrics(), name)
    }

    /// Adds 3 to the counter of the item `id`. The second of the three requests overlaps the first response.
    fn increment_counter(&mut self, id: usize, previous_count: usize) {
        let parameters = json!({
            "TableName": "counters",
            "Key": {"id": {"N": id.to_string()}},
            "UpdateExpression": "ADD n :one",
            "ExpressionAttributeValues": {":one": {"N": "1"}},
            "ReturnValues": "UPDATED_NEW",
        });
        let request = format_request("UpdateItem", &parameters);
        let (start, end) = request.split_at(request.len() / 2);
        for (index, text) in [&format!("{request}{start}"), end, &request].into_iter().enumerate() {
            self.send_text(text);
            let expected_body = json!({"Attributes": {"n": {"N": (previous_count + index + 1).to_string()}}});
            assert_eq!(self.read_body(), expected_body.to_string(), "id={id}");
        }
    }
}

fn format_request(operation: &str, parameters: &Value) -> String {
    let target = format!("DynamoDB_20120810.{operation}");
    let body = parameters.to_string();
    format!(
        "POST / HTTP/1.1\r\nhost: localhost\r\nx-amz-target: {target}\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
}

/// Writes the node's certificate, and returns the settings of a client that trusts it.
fn create_tls_config(sandbox: &Sandbox) -> Arc<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add(sandbox.write_certificate()).unwrap();
    let builder = ClientConfig::builder_with_provider(coppicedb_rpc::create_crypto_provider());
    Arc::new(builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth())
}

/// A node spreads new connections over its threads, and moves them to their shards' threads while its load is light.
fn check_moving_connections(uses_tls: bool) {
    let sandbox = Sandbox::new();
    let port = sandbox.first_port;
    let tls_config = uses_tls.then(|| create_tls_config(&sandbox));
    let (node_arguments, init_arguments) = match uses_tls {
        true => {
            ("--tls-cert-file certificate.pem --tls-key-file key.pem", "--ca-file certificate.pem --endpoint https")
        }
        false => ("", "--endpoint http"),
    };
    let common = format!("node --data-dir node --listen 127.0.0.1:{port} --threads 4 --memory 368MB");
    let mut node = sandbox.spawn_command(&format!("{common} {node_arguments}"));
    sandbox.expect_success(&format!("init {init_arguments}://localhost:{port}"));
    let mut connections: Vec<_> = (0..CONNECTION_COUNT).map(|_| Connection::open(port, tls_config.as_ref())).collect();
    connections[0].send_text(&format_request("CreateTable", &crate::client::build_table_definition("counters")));
    connections[0].read_body();

    let initial_move_count = connections[0].fetch_metric("coppice_api_connection_moves_total");
    let mut counts = (0..).step_by(3);
    let mut increment_counters = |connections: &mut [Connection]| {
        let count = counts.next().unwrap();
        connections.iter_mut().enumerate().for_each(|(id, connection)| connection.increment_counter(id, count));
    };
    wait_until("half of the connections have moved", || {
        increment_counters(&mut connections);
        let move_count = connections[0].fetch_metric("coppice_api_connection_moves_total") - initial_move_count;
        move_count >= (CONNECTION_COUNT / 2) as f64
    });
    increment_counters(&mut connections);
    wait_until("each connection is counted once", || {
        connections[0].fetch_metric("coppice_api_connections") == CONNECTION_COUNT as f64
    });

    assert!(node.signal_and_wait(Signal::INT).success());
    let log = fs::read_to_string(sandbox.get_path("commands.log")).unwrap();
    assert!(!log.contains("connections that did not finish"), "the shutdown did not reach a moved connection");
}

#[test]
fn test_moved_connections_answer_each_request_once() {
    check_moving_connections(false);
}

#[test]
fn test_moved_tls_connections_answer_each_request_once() {
    check_moving_connections(true);
}

/// Starts a node, and opens connections that have each got the response to one unsigned request.
fn open_idle_connections(sandbox: &Sandbox, arguments: &str) -> (Process, Vec<Connection>) {
    let node = sandbox.spawn_node(0, arguments);
    wait_until("the node listens", || TcpStream::connect(("127.0.0.1", sandbox.first_port)).is_ok());
    let open_connection = |_| {
        let mut connection = Connection::open(sandbox.first_port, None);
        connection.fetch_metrics();
        connection
    };
    (node, (0..EXCESS_CONNECTION_COUNT).map(open_connection).collect())
}

#[test]
fn test_new_connection_replaces_the_oldest_one_without_a_signature() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    let (_node, mut connections) =
        open_idle_connections(&sandbox, "--credentials-file credentials --cluster-key-file cluster.key");
    assert_eq!(connections[0].0.read(&mut [0]).ok(), Some(0), "the oldest connection is open");
    connections.last_mut().unwrap().fetch_metrics();
}

#[test]
fn test_connections_whose_requests_were_accepted_are_not_replaced() {
    let sandbox = Sandbox::new();
    let (_node, mut connections) = open_idle_connections(&sandbox, "");
    connections.iter_mut().for_each(|connection| _ = connection.fetch_metrics());
}

#[test]
fn test_burst_of_connections_whose_first_requests_take_seconds_is_served() {
    let sandbox = Sandbox::new();
    let _node = sandbox.spawn_node(0, "");
    wait_until("the node listens", || TcpStream::connect(("127.0.0.1", sandbox.first_port)).is_ok());
    for first_part in ["", "GET /console/icon.svg HTTP/1.1\r\n"] {
        let open_connection = |_| Connection::open(sandbox.first_port, None);
        let mut connections: Vec<_> = (0..EXCESS_CONNECTION_COUNT).map(open_connection).collect();
        connections.iter_mut().for_each(|connection| connection.send_text(first_part));
        std::thread::sleep(std::time::Duration::from_secs(2));
        let request = "GET /console/icon.svg HTTP/1.1\r\nhost: localhost\r\n\r\n";
        connections.iter_mut().for_each(|connection| connection.send_text(&request[first_part.len()..]));
        connections.iter_mut().for_each(|connection| _ = connection.read_body());
    }
}

/// An unfinished request is closed after 10 s at the earliest, so a connection that has waited for that finds it closed.
fn check_new_connection_beside_unfinished_requests(uses_tls: bool, first_part: &[u8]) {
    let sandbox = Sandbox::new();
    let (address, tls_config) = (("127.0.0.1", sandbox.first_port), uses_tls.then(|| create_tls_config(&sandbox)));
    let arguments = if uses_tls { "--tls-cert-file certificate.pem --tls-key-file key.pem" } else { "" };
    let _node = sandbox.spawn_node(0, arguments);
    wait_until("the node listens", || TcpStream::connect(address).is_ok());
    let mut observer = Connection::open(sandbox.first_port, tls_config.as_ref());
    observer.fetch_metrics();
    let sockets: Vec<_> = (0..EXCESS_CONNECTION_COUNT).map(|_| TcpStream::connect(address).unwrap()).collect();
    sockets.iter().for_each(|mut socket| socket.write_all(first_part).unwrap());
    wait_until("the node has accepted the connections", || {
        observer.fetch_metric("coppice_api_connections") > EXCESS_CONNECTION_COUNT as f64
    });
    Connection::open(sandbox.first_port, tls_config.as_ref()).fetch_metrics();
    let is_open = |mut socket: &TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    assert!(sockets.iter().all(is_open), "the new connection has waited for the end of an unfinished request");
}

#[test]
fn test_unfinished_hellos_delay_no_tls_connection() {
    check_new_connection_beside_unfinished_requests(true, &[22, 3, 1, 2, 0, 1, 0, 1, 252, 3, 3]);
}

#[test]
fn test_unfinished_requests_delay_no_unsigned_request() {
    check_new_connection_beside_unfinished_requests(false, b"GET /health HTTP/1.1\r\n");
}
