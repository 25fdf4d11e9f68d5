//! Measures the CPU time that one API thread spends per signed request, over loopback TCP, with a backend that does no
//! work. Linux only. Run `cargo bench -p coppicedb-api`; a further argument selects operations by name.

use coppicedb_api::{
    AccessKey, Backend, CredentialStore, DatedStream, OtherRequest, OtherResponse, Server, ServerConfig, Signer,
    TableStatistics,
};
use coppicedb_model::{Item, KeyAttribute, KeySchema, KeyType, TableId};
use coppicedb_protocol::{
    CatalogResponse, ClientRequest, ClientResponse, ClientResult, ClusterMap, GroupId, Page, TableRecord,
    TableSettings, Timestamp, TransactionResult, WriteReceipt,
};
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant, SystemTime};
use std::{rc::Rc, sync::Arc, thread};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLIENT_THREAD_COUNT: usize = 4;
const CONNECTIONS_PER_THREAD: usize = 16;
const RUN_DURATION: Duration = Duration::from_secs(2);
const INVENTORY_ITEM_COUNT: usize = 75;

struct ConstantBackend {
    map: Arc<ClusterMap>,
    item: Item,
}

impl Backend for ConstantBackend {
    fn get_map_version(&self) -> u64 {
        self.map.version
    }

    fn get_cluster_map(&self) -> Arc<ClusterMap> {
        self.map.clone()
    }

    async fn execute_until(&self, request: ClientRequest, _deadline: tokio::time::Instant) -> ClientResult {
        // A real backend never answers within the first poll.
        tokio::task::yield_now().await;
        let timestamp = Timestamp(1);
        Ok(match request {
            ClientRequest::Job(_) | ClientRequest::FindWrites { .. } => {
                unreachable!("no benchmark causes this request")
            }
            ClientRequest::Read(keys, _) => {
                ClientResponse::Items(keys.iter().map(|_| Some(self.item.clone())).collect())
            }
            ClientRequest::Scan(..) | ClientRequest::Query(..) => ClientResponse::Page(Page {
                items: vec![self.item.clone(); INVENTORY_ITEM_COUNT],
                is_limit_reached: false,
            }),
            ClientRequest::Write(..) => {
                ClientResponse::Write(Ok(WriteReceipt { timestamp, old_item: None, new_item: None, size_bytes: 2_048 }))
            }
            ClientRequest::Transaction(_) => ClientResponse::Transaction(TransactionResult::Committed(timestamp)),
            ClientRequest::Catalog(_) => ClientResponse::Catalog(CatalogResponse::NotFound),
        })
    }

    fn is_overloaded(&self) -> bool {
        false
    }

    async fn get_table_statistics(&self, _: TableId) -> TableStatistics {
        TableStatistics::default()
    }

    async fn fetch_backup_state(&self, _: &TableRecord) -> Option<coppicedb_api::BackupState> {
        Some(coppicedb_api::BackupState::default())
    }

    /// Reports the CPU time of the server thread.
    async fn serve_other(&self, _: OtherRequest<'_>) -> OtherResponse {
        let body = std::fs::read("/proc/thread-self/schedstat").expect("Linux provides schedstat").into();
        OtherResponse { status: 200, content_type: "text/plain", headers: &[], body }
    }

    fn record_request(&self, _: &coppicedb_api::RequestRecord) {}
}

/// About 2 KB in 40 values, some of them nested.
fn build_item(index: usize) -> Value {
    let mut rng = fastrand::Rng::with_seed(index as u64);
    let mut create_text = |length| json!({ "S": (0..length).map(|_| rng.alphanumeric()).collect::<String>() });
    let statistics = (0..16).map(|index| (format!("statistic{index}"), json!({ "N": (index * 977).to_string() })));
    let mut item = build_key(index);
    item["version"] = json!({ "N": "17" });
    item["statistics"] = json!({ "M": statistics.collect::<Value>() });
    item["history"] = json!({ "L": (0..20).map(|_| create_text(24)).collect::<Value>() });
    item["description"] = create_text(1_200);
    item
}

fn build_key(index: usize) -> Value {
    json!({ "pk": { "S": format!("player#{index:08}") }, "sk": { "S": "item#00000017" } })
}

fn build_requests() -> [(&'static str, Value); 5] {
    let build_put = |index| {
        json!({ "TableName": "inventory", "Item": build_item(index), "ConditionExpression": "version = :version",
                "ExpressionAttributeValues": { ":version": { "N": "16" } } })
    };
    let build_update = |index| {
        json!({ "TableName": "inventory", "Key": build_key(index), "UpdateExpression": "SET gold = gold - :price",
                "ConditionExpression": "gold >= :price", "ExpressionAttributeValues": { ":price": { "N": "25" } } })
    };
    let trade = json!([
        { "Update": build_update(0) }, { "Update": build_update(1) }, { "Put": build_put(2) },
        { "Delete": { "TableName": "inventory", "Key": build_key(3), "ConditionExpression": "attribute_exists(pk)" } },
    ]);
    let query = json!({ "TableName": "inventory", "KeyConditionExpression": "pk = :player",
                        "ExpressionAttributeValues": { ":player": { "S": "player#00000000" } } });
    [
        ("GetItem", json!({ "TableName": "inventory", "Key": build_key(0), "ConsistentRead": true })),
        ("PutItem", build_put(0)),
        ("UpdateItem", build_update(0)),
        ("TransactWriteItems", json!({ "TransactItems": trade, "ClientRequestToken": "trade-00000001" })),
        ("Query", query),
    ]
}

fn run_server(listener: TcpListener, config: ServerConfig) {
    let create_attribute = |name: &str| KeyAttribute { name: name.into(), key_type: KeyType::String };
    let table = TableRecord {
        id: TableId(1),
        name: "inventory".into(),
        key_schema: KeySchema { hash_key: create_attribute("pk"), sort_key: Some(create_attribute("sk")) },
        root_group_id: GroupId(1),
        created_unix_ms: 0,
        is_deleting: false,
        settings: TableSettings::default(),
    };
    let map = Arc::new(ClusterMap { tables: [(table.id, Arc::new(table))].into(), ..ClusterMap::default() });
    let item = Item::from_json(&build_item(0).to_string()).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let server = Rc::new(Server::new(ConstantBackend { map, item }, config));
        let task_server = server.clone();
        tokio::task::spawn_local(async move { task_server.record_polls().await });
        listener.set_nonblocking(true).unwrap();
        let listener = tokio::net::TcpListener::from_std(listener).unwrap();
        loop {
            let server = server.clone();
            let (stream, _) = listener.accept().await.unwrap();
            stream.set_nodelay(true).unwrap();
            tokio::task::spawn_local(async move {
                let clock =
                    server.create_arrival_clock(coppicedb_api::ConnectionDates::new(tokio::time::Instant::now()));
                server.serve_connection(DatedStream::new(stream, clock, |_| false)).await;
            });
        }
    });
}

/// Has the headers that boto3 sends.
fn encode_request(signer: &mut Signer, host: &str, operation: &str, body: &str) -> Vec<u8> {
    let target = format!("DynamoDB_20120810.{operation}");
    let headers = [("content-type", "application/x-amz-json-1.0"), ("host", host), ("x-amz-target", &target)];
    let signature = signer.sign_request("POST", "/", &headers, body.as_bytes(), SystemTime::now());
    let signed_lines: String = headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
    let timestamp = signature.timestamp;
    let authorization = signature.authorization;
    let length = body.len();
    format!(
        "POST / HTTP/1.1\r\n{signed_lines}Accept-Encoding: identity\r\nUser-Agent: {}\r\nX-Amz-Date: {timestamp}\r\n\
         Authorization: {authorization}\r\namz-sdk-invocation-id: 0f8fad5b-d9cb-469f-a165-70867728950e\r\n\
         amz-sdk-request: attempt=1\r\nContent-Length: {length}\r\n\r\n{body}",
        "Boto3/1.45.13 ".repeat(12)
    )
    .into_bytes()
}

/// Reads one successful response into `buffer` and returns its body.
fn read_response<'a>(stream: &mut TcpStream, buffer: &'a mut [u8]) -> &'a [u8] {
    let length = stream.read(buffer).unwrap();
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let mut response = httparse::Response::new(&mut headers);
    let head_bytes = response.parse(&buffer[..length]).unwrap().unwrap();
    assert_eq!(response.code, Some(200), "response={}", String::from_utf8_lossy(&buffer[..length]));
    let header = response.headers.iter().find(|header| header.name == "content-length").unwrap();
    let end = head_bytes + str::from_utf8(header.value).unwrap().parse::<usize>().unwrap();
    stream.read_exact(&mut buffer[length..end]).unwrap();
    &buffer[head_bytes..end]
}

fn read_server_cpu_nanoseconds(address: &str) -> u64 {
    let mut stream = TcpStream::connect(address).unwrap();
    let mut buffer = [0; 1_024];
    stream.write_all(b"GET /cpu HTTP/1.1\r\nhost: localhost\r\n\r\n").unwrap();
    str::from_utf8(read_response(&mut stream, &mut buffer)).unwrap().split(' ').next().unwrap().parse().unwrap()
}

/// Keeps one request in flight on each connection, and returns the number of responses.
fn run_client(address: &str, request: &[u8]) -> usize {
    let mut streams: Vec<_> = (0..CONNECTIONS_PER_THREAD).map(|_| TcpStream::connect(address).unwrap()).collect();
    streams.iter_mut().for_each(|stream| stream.write_all(request).unwrap());
    let started_at = Instant::now();
    let mut buffer = vec![0; 1 << 20];
    let mut response_count = 0;
    while started_at.elapsed() < RUN_DURATION {
        for stream in &mut streams {
            read_response(stream, &mut buffer);
            stream.write_all(request).unwrap();
        }
        response_count += streams.len();
    }
    response_count
}

fn main() {
    let credentials_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&credentials_file, "aws_access_key_id = bench\naws_secret_access_key = secret").unwrap();
    let config = ServerConfig::new(Some(Arc::new(CredentialStore::open(credentials_file.path()).unwrap())));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || run_server(listener, config));

    let mut signer = Signer::new(AccessKey { id: "bench".into(), secret: "secret".into() }, "us-east-1");
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    for (operation, body) in build_requests().into_iter().filter(|(operation, _)| operation.contains(&filter)) {
        let request = encode_request(&mut signer, &address, operation, &body.to_string());
        let initial_nanoseconds = read_server_cpu_nanoseconds(&address);
        let response_count: usize = thread::scope(|scope| {
            let clients = [(); CLIENT_THREAD_COUNT].map(|()| scope.spawn(|| run_client(&address, &request)));
            clients.into_iter().map(|client| client.join().unwrap()).sum()
        });
        let cpu_microseconds = (read_server_cpu_nanoseconds(&address) - initial_nanoseconds) as f64 / 1e3;
        let cost = cpu_microseconds / response_count as f64;
        let rate = response_count as f64 / RUN_DURATION.as_secs_f64();
        println!("{operation:<20} {:>5} request bytes {cost:>7.2} us of CPU {rate:>8.0} requests/s", request.len());
    }
}
