//! An HTTP client for in-memory connections, and the set-up that tests share. Time is virtual.

use crate::backend::MemoryBackend;
use coppicedb_api::{DatedStream, Server, ServerConfig};
use serde_json::{Value, json};
use std::{collections::BTreeMap, ops::Deref, rc::Rc};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, DuplexStream};
use tokio::time::Instant;

pub const TABLE: &str = "inventory";

pub fn run_test(test: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    tokio::task::LocalSet::new().block_on(&runtime, test);
}

#[derive(Debug)]
pub struct Response {
    pub status: u16,
    pub headers: BTreeMap<String, String>,
    pub body: Value,
}

impl Response {
    pub fn get_error_name(&self) -> &str {
        self.body["__type"].as_str().map_or("", |name| name.split_once('#').unwrap().1)
    }

    #[track_caller]
    pub fn assert_error(&self, expected_name: &str, expected_text: &str) {
        let message = self.body["message"].as_str().or(self.body["Message"].as_str()).unwrap_or_default();
        assert!(self.get_error_name() == expected_name && message.contains(expected_text), "response={self:?}");
    }
}

pub struct Connection(pub BufReader<DuplexStream>);

impl Connection {
    pub async fn send_bytes(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.write_all(bytes.as_ref()).await.unwrap();
    }

    /// Returns the status and the headers, or `None` if the server has closed the connection.
    pub async fn read_head(&mut self) -> Option<(u16, BTreeMap<String, String>)> {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            if self.0.read_line(&mut head).await.unwrap() == 0 {
                return None;
            }
        }
        let headers = head.lines().filter_map(|line| line.split_once(": "));
        Some((head[9..12].parse().unwrap(), headers.map(|(name, value)| (name.into(), value.into())).collect()))
    }

    pub async fn read_response(&mut self) -> Option<Response> {
        let (status, headers) = self.read_head().await?;
        let mut body = vec![0; headers["content-length"].parse().unwrap()];
        self.0.read_exact(&mut body).await.unwrap();
        if let Some(checksum) = headers.get("x-amz-crc32") {
            assert_eq!(*checksum, crc32fast::hash(&body).to_string());
        }
        let body = serde_json::from_slice(&body).unwrap_or_else(|_| panic!("body={}", String::from_utf8_lossy(&body)));
        Some(Response { status, headers, body })
    }
}

/// `extra_headers` are complete lines.
pub fn encode_request(operation: &str, extra_headers: &str, body: impl AsRef<[u8]>) -> Vec<u8> {
    let (body, length) = (body.as_ref(), body.as_ref().len());
    let target = format!("X-Amz-Target: DynamoDB_20120810.{operation}");
    let head =
        format!("POST / HTTP/1.1\r\nHost: localhost\r\n{target}\r\n{extra_headers}Content-Length: {length}\r\n\r\n");
    [head.as_bytes(), body].concat()
}

pub fn format_sdk_headers(invocation_id: &str, attempt: u32) -> String {
    format!(
        "amz-sdk-invocation-id: {invocation_id}\r\namz-sdk-request: ttl=20270101T000000Z; attempt={attempt}; max=4\r\n"
    )
}

pub fn build_key(hash_key: &str, sort_key: usize) -> Value {
    json!({ "pk": { "S": hash_key }, "sk": { "N": sort_key.to_string() } })
}

/// Returns the members of both objects.
pub fn merge_objects(mut object: Value, other: Value) -> Value {
    object.as_object_mut().unwrap().extend(other.as_object().unwrap().clone());
    object
}

pub fn build_table_definition(name: &str) -> Value {
    json!({
        "TableName": name,
        "BillingMode": "PAY_PER_REQUEST",
        "KeySchema": [{ "AttributeName": "pk", "KeyType": "HASH" }, { "AttributeName": "sk", "KeyType": "RANGE" }],
        "AttributeDefinitions": [
            { "AttributeName": "pk", "AttributeType": "S" }, { "AttributeName": "sk", "AttributeType": "N" },
        ],
    })
}

/// A server. It dereferences to its backend.
pub struct Fixture(pub Rc<Server<MemoryBackend>>);

impl Deref for Fixture {
    type Target = MemoryBackend;

    fn deref(&self) -> &MemoryBackend {
        self.0.get_backend()
    }
}

impl Fixture {
    pub fn new(config: ServerConfig) -> Self {
        let server = Rc::new(Server::new(MemoryBackend::default(), config));
        let task_server = Rc::clone(&server);
        tokio::task::spawn_local(async move { task_server.record_polls().await });
        Self(server)
    }

    /// Starts a server with the table [`TABLE`] and no recorded request.
    pub async fn start_with_table() -> Self {
        let fixture = Self::new(ServerConfig::new(None));
        fixture.call_successfully("CreateTable", build_table_definition(TABLE)).await;
        fixture.requests.take();
        fixture
    }

    pub fn open_connection(&self) -> Connection {
        self.accept_connection(Instant::now())
    }

    pub fn accept_connection(&self, established_at: Instant) -> Connection {
        let server = self.0.clone();
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        tokio::task::spawn_local(async move {
            let clock = server.create_arrival_clock(coppicedb_api::ConnectionDates::new(established_at));
            server.serve_connection(DatedStream::new(server_stream, clock, |_| false)).await;
        });
        Connection(BufReader::new(client_stream))
    }

    pub async fn send_request(&self, request: impl AsRef<[u8]>) -> Response {
        let mut connection = self.open_connection();
        connection.send_bytes(request).await;
        connection.read_response().await.expect("the server closed the connection without a response")
    }

    pub async fn call_operation(&self, operation: &str, input: Value) -> Response {
        self.send_request(encode_request(operation, "", input.to_string())).await
    }

    pub async fn call_successfully(&self, operation: &str, input: Value) -> Value {
        let response = self.call_operation(operation, input).await;
        assert_eq!(response.status, 200, "operation={operation}, response={response:?}");
        response.body
    }

    /// Calls an operation on [`TABLE`].
    pub async fn call_table(&self, operation: &str, input: Value) -> Response {
        self.call_operation(operation, merge_objects(json!({ "TableName": TABLE }), input)).await
    }

    pub async fn put_item(&self, key: Value, attributes: Value) -> Value {
        let item = merge_objects(key, attributes);
        self.call_successfully("PutItem", json!({ "TableName": TABLE, "Item": item })).await;
        item
    }

    /// Returns `Value::Null` for a missing item.
    pub async fn get_item(&self, key: Value) -> Value {
        self.call_successfully("GetItem", json!({ "TableName": TABLE, "Key": key })).await["Item"].take()
    }
}
