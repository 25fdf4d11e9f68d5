//! A cancellation fences a request with its token whose first bytes have reached a gateway's machine.

use crate::client::Client;
use crate::harness::{Cluster, TIMEOUT, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::{net::TcpStream, sync::Arc, thread::sleep, time::Duration};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, Stream};

const GATEWAY_INDEX: u16 = 3;
/// Longer than the 10 ms by which the first bytes must precede the canceled call.
const STEP_DELAY: Duration = Duration::from_millis(50);

/// A connection whose caller sends the encrypted bytes.
struct Connection {
    socket: TcpStream,
    session: Option<ClientConnection>,
}

impl Connection {
    fn open(port: u16, tls_config: Option<ClientConfig>) -> Self {
        wait_until("the gateway listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());
        let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
        socket.set_nodelay(true).and_then(|()| socket.set_read_timeout(Some(TIMEOUT))).unwrap();
        let session = tls_config.map(|config| {
            let mut session = ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
            session.complete_io(&mut socket).unwrap();
            session
        });
        Self { socket, session }
    }

    fn encode_transaction(&mut self, parameters: &Value) -> Vec<u8> {
        let body = parameters.to_string();
        let head = "POST / HTTP/1.1\r\nhost: localhost\r\nx-amz-target: DynamoDB_20120810.TransactWriteItems";
        let mut request = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).into_bytes();
        if let Some(session) = &mut self.session {
            session.writer().write_all(&std::mem::take(&mut request)).unwrap();
            session.write_tls(&mut request).unwrap();
        }
        request
    }

    /// Sends the last bytes of a request, and returns whether the response is a success.
    fn finish_request(&mut self, last_bytes: &[u8], before_read: impl FnOnce()) -> bool {
        self.socket.write_all(last_bytes).unwrap();
        before_read();
        let mut reader = BufReader::<Box<dyn Read>>::new(match &mut self.session {
            Some(session) => Box::new(Stream::new(session, &mut self.socket)),
            None => Box::new(&self.socket),
        });
        let head: Vec<_> = reader.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).expect("no response");
        reader.read_exact(&mut vec![0; length.parse().unwrap()]).unwrap();
        head[0] == "HTTP/1.1 200 OK"
    }

    fn commit_transaction(&mut self, parameters: &Value) {
        wait_until("the transaction commits", || {
            let request = self.encode_transaction(parameters);
            self.finish_request(&request, || ())
        });
    }
}

fn check_started_upload_is_fenced(has_tls: bool, is_paused: bool) {
    let cluster = Cluster::start_default();
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    client.create_table("items");
    let mut roots = RootCertStore::empty();
    roots.add(cluster.sandbox.write_certificate()).unwrap();
    let builder = ClientConfig::builder_with_provider(coppicedb_rpc::create_crypto_provider());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let tls_config = has_tls.then(|| builder.with_root_certificates(roots).with_no_client_auth());
    let tls_flags = if has_tls { "--tls-cert-file certificate.pem --tls-key-file key.pem" } else { "" };
    let status = cluster.query_json(0, "status");
    let flags = format!("--gateway-only --join {} {tls_flags}", status["nodes"][0]["peer_address"].as_str().unwrap());
    let gateway = cluster.sandbox.spawn_node(GATEWAY_INDEX, &flags);
    let mut connection = Connection::open(cluster.sandbox.first_port + GATEWAY_INDEX, tls_config);
    let build_put = |id: u32| json!({"TableName": "items", "Item": {"id": {"N": id.to_string()}}});
    connection.commit_transaction(&json!({"TransactItems": [{"Put": build_put(0)}]}));

    for id in 1..=5 {
        let key = json!({"TableName": "items", "Key": build_put(id)["Item"]});
        let mut deletion = key.clone();
        deletion["ConditionExpression"] = json!("attribute_exists(id)");
        let transaction = json!({"TransactItems": [{"Delete": deletion}], "ClientRequestToken": format!("token-{id}")});
        let request = connection.encode_transaction(&transaction);
        let (first_bytes, last_bytes) = request.split_at(request.len() - 20);
        if is_paused {
            gateway.send_signal(Signal::STOP);
            sleep(STEP_DELAY);
        }
        connection.socket.write_all(first_bytes).unwrap();
        sleep(STEP_DELAY);
        let result = client.call_operation("TransactWriteItems", &transaction);
        assert_eq!(result, Err("TransactionCanceledException".into()));
        client.call_operation("PutItem", &build_put(id)).unwrap();
        sleep(STEP_DELAY);
        let is_committed = connection.finish_request(last_bytes, || gateway.send_signal(Signal::CONT));
        assert!(!is_committed, "the request with id={id} committed after the cancellation");
        assert_eq!(client.call_operation("GetItem", &key), Ok(json!({"Item": key["Key"]})));
        // A request that starts after the cancellation is a new call.
        connection.commit_transaction(&transaction);
    }
}

#[test]
fn test_cancellation_fences_a_request_in_a_partial_tls_record() {
    check_started_upload_is_fenced(true, false);
}

#[test]
fn test_cancellation_fences_a_request_that_arrives_within_a_short_pause() {
    check_started_upload_is_fenced(false, true);
}
