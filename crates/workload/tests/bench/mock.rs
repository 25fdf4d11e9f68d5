//! An in-memory DynamoDB endpoint with injectable faults. It implements only what the generator sends.

use std::collections::{BTreeMap, HashMap};
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use coppicedb_model::{Change, Condition, Item, Update, WriteAction, WriteFailure, WriteKind};
use serde_json::{Value, json};

/// Table, hash key and sort key.
pub type ItemKey = (String, String, String);

/// A Query returns at most this many items, so that an inventory takes two pages.
const PAGE_SIZE: usize = 50;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Fault {
    #[default]
    None,
    /// Acknowledges an UpdateItem without applying it.
    LoseWrite,
    /// Skips the Delete of a transaction that moves an item.
    DuplicateItem,
    /// Applies a transaction twice.
    RepeatTransaction,
    /// Skips the last action of a transaction.
    TruncateTransaction,
    /// GetItem returns the previous version.
    StaleRead,
    /// Refuses requests, and loses requests and responses, as a correct server may.
    Unreliable,
    /// Delays each measured request.
    Slow,
    /// Leaves the items of every third player unprocessed, as a group that is behind does.
    RefuseSomePlayers,
    /// Reports an unknown outcome for each batch with such an item, and applies it only for even players.
    TimeOutSomePlayers,
    /// Writes one item of each batch, and leaves the others unprocessed.
    ProcessOneItem,
}

#[derive(Default)]
pub struct Store {
    pub fault: Fault,
    pub items: BTreeMap<ItemKey, Item>,
    pub previous_items: HashMap<ItemKey, Item>,
    /// The items that batches have written, also repeatedly.
    pub batch_item_count: usize,
    /// The response to each write by invocation id, which makes retries idempotent.
    write_responses: HashMap<String, (u16, Value)>,
    /// The `amz-sdk-request` header and the body of each try, by invocation id. Recorded while unreliable.
    pub tries: HashMap<String, Vec<(String, Value)>>,
}

/// Receives each request of one listener before it is executed, and returns whether to serve it.
type RequestFilter = Arc<dyn Fn(&Store, &Value) -> bool + Send + Sync>;

pub struct MockServer {
    pub url: String,
    store: Arc<Mutex<Store>>,
}

impl MockServer {
    pub fn start_server(fault: Fault) -> Self {
        let store = Arc::new(Mutex::new(Store { fault, ..Store::default() }));
        Self { url: start_listener(store.clone(), Arc::new(|_, _| true)), store }
    }

    /// Returns the URL of another endpoint of the same store, which drops the requests that `should_serve` rejects.
    pub fn add_gateway(&self, should_serve: impl Fn(&Store, &Value) -> bool + Send + Sync + 'static) -> String {
        start_listener(self.store.clone(), Arc::new(should_serve))
    }

    pub fn lock_store(&self) -> MutexGuard<'_, Store> {
        self.store.lock().unwrap()
    }
}

fn start_listener(store: Arc<Mutex<Store>>, should_serve: RequestFilter) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let store = store.clone();
            let should_serve = should_serve.clone();
            std::thread::spawn(move || serve_connection(&stream, &store, &should_serve));
        }
    });
    url
}

fn serve_connection(mut stream: &TcpStream, store: &Mutex<Store>, should_serve: &RequestFilter) -> Option<()> {
    let mut reader = BufReader::new(stream);
    loop {
        let lines = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        let headers: HashMap<String, String> =
            lines.filter_map(|line| line.split_once(": ").map(|(name, value)| (name.into(), value.into()))).collect();
        let mut body = vec![0; headers.get("content-length")?.parse().ok()?];
        reader.read_exact(&mut body).ok()?;
        assert!(headers["authorization"].starts_with("AWS4-HMAC-SHA256 Credential="));
        if store.lock().unwrap().fault == Fault::Slow && !headers["x-amz-target"].contains("Batch") {
            std::thread::sleep(Duration::from_millis(20));
        }
        let request = serde_json::from_slice(&body).unwrap();
        let (status, response) = {
            let mut store = store.lock().unwrap();
            // A starved thread must not apply a write that its client has abandoned, and may already have read back.
            (is_connected(stream) && should_serve(&store, &request))
                .then(|| store.handle_request(&headers, &request))??
        };
        let response = response.to_string();
        let message = format!("HTTP/1.1 {status} Status\r\ncontent-length: {}\r\n\r\n{response}", response.len());
        stream.write_all(message.as_bytes()).ok()?;
    }
}

/// Returns whether the client still waits for a response.
fn is_connected(stream: &TcpStream) -> bool {
    stream.set_nonblocking(true).unwrap();
    let result = stream.peek(&mut [0]);
    stream.set_nonblocking(false).unwrap();
    result.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

fn build_error(status: u16, name: &str) -> (u16, Value) {
    (status, json!({"__type": format!("com.amazonaws.dynamodb.v20120810#{name}"), "message": "injected"}))
}

fn get_text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

fn build_item_key(table: &str, attributes: &Value) -> ItemKey {
    (table.to_owned(), get_text(&attributes["pk"]["S"]), get_text(&attributes["sk"]["S"]))
}

pub fn get_action_key(action: &Value) -> ItemKey {
    build_item_key(action["TableName"].as_str().unwrap(), action.get("Key").unwrap_or(&action["Item"]))
}

/// Returns the player of `key` if it is the key of a slot.
pub fn find_slot_player(key: &ItemKey) -> Option<u32> {
    key.1.strip_prefix("player#").filter(|_| key.2.starts_with("slot#"))?.parse().ok()
}

pub fn is_slow_player(player: u32) -> bool {
    player % 3 == 2
}

fn convert_item(item: &Item) -> Value {
    serde_json::from_str(&item.to_json()).unwrap()
}

fn build_get_response(item: Option<&Item>) -> Value {
    item.map_or(json!({}), |item| json!({"Item": convert_item(item)}))
}

fn list_members(value: &Value) -> impl Iterator<Item = (&str, &Value)> {
    value.as_object().unwrap().iter().map(|(name, member)| (name.as_str(), member))
}

fn list_elements(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().unwrap().iter()
}

fn parse_action(name: &str, action: &Value) -> WriteAction {
    // The parsers reject unused values, so each expression gets only its own.
    let select_values = |text: &str| {
        let values = action.get("ExpressionAttributeValues").into_iter().flat_map(list_members);
        let used_values: BTreeMap<_, _> = values.filter(|(placeholder, _)| text.contains(placeholder)).collect();
        json!(used_values).to_string()
    };
    let kind = match name {
        "Put" => WriteKind::Put(Item::from_json(&action["Item"].to_string()).unwrap()),
        "Update" => {
            let text = get_text(&action["UpdateExpression"]);
            WriteKind::Update(Update::parse(&text, &action["Key"].to_string(), &select_values(&text)).unwrap())
        }
        "Delete" => WriteKind::Delete,
        _ => WriteKind::Check,
    };
    let condition =
        action["ConditionExpression"].as_str().map(|text| Condition::parse(text, &select_values(text)).unwrap());
    WriteAction { kind, condition }
}

impl Store {
    /// Returns `None` to close the connection without a response.
    fn handle_request(&mut self, headers: &HashMap<String, String>, request: &Value) -> Option<(u16, Value)> {
        let invocation_id = &headers["amz-sdk-invocation-id"];
        let operation = headers["x-amz-target"].strip_prefix("DynamoDB_20120810.").unwrap();
        let mut failure_index = None;
        if self.fault == Fault::Unreliable {
            let record = (headers["amz-sdk-request"].clone(), request.clone());
            self.tries.entry(invocation_id.clone()).or_default().push(record);
            failure_index = Some(fastrand::u32(..20));
        }
        match failure_index {
            Some(0) => return Some(build_error(503, "ServiceUnavailable")),
            Some(1) => return Some(build_error(500, "InternalServerError")),
            Some(2) => return None,
            _ => {}
        }
        let response = self.execute_read(operation, request).map(|response| (200, response)).unwrap_or_else(|| {
            let response = self.write_responses.remove(invocation_id);
            let response = response.unwrap_or_else(|| self.execute_write(operation, request));
            self.write_responses.insert(invocation_id.clone(), response.clone());
            response
        });
        match failure_index {
            Some(3) => Some(build_error(500, "InternalServerError")),
            Some(4) => None,
            _ => Some(response),
        }
    }

    fn should_inject(&self, fault: Fault) -> bool {
        self.fault == fault && fastrand::u32(..4) == 0
    }

    fn execute_read(&self, operation: &str, request: &Value) -> Option<Value> {
        Some(match operation {
            "CreateTable" | "DescribeTable" => json!({"Table": {"TableStatus": "ACTIVE"}}),
            "GetItem" => {
                let key = get_action_key(request);
                let is_stale = key.2 != "generator" && self.should_inject(Fault::StaleRead);
                build_get_response(self.previous_items.get(&key).filter(|_| is_stale).or(self.items.get(&key)))
            }
            "TransactGetItems" => {
                let items = list_elements(&request["TransactItems"])
                    .map(|action| self.items.get(&get_action_key(&action["Get"])));
                json!({"Responses": items.map(build_get_response).collect::<Vec<_>>()})
            }
            "BatchGetItem" => {
                let responses = list_members(&request["RequestItems"]).map(|(table, batch)| {
                    let items =
                        list_elements(&batch["Keys"]).filter_map(|key| self.items.get(&build_item_key(table, key)));
                    (table, items.map(convert_item).collect::<Vec<_>>())
                });
                json!({"Responses": responses.collect::<BTreeMap<_, _>>(), "UnprocessedKeys": {}})
            }
            "Query" => {
                let hash_key = get_text(&request["ExpressionAttributeValues"][":pk"]["S"]);
                let start_sort_key = request["ExclusiveStartKey"]["sk"]["S"].as_str().unwrap_or_default();
                let start = (get_text(&request["TableName"]), hash_key, format!("{start_sort_key}\0"));
                let entries =
                    self.items.range(&start..).take_while(|(key, _)| (&key.0, &key.1) == (&start.0, &start.1));
                let prefix = request["ExpressionAttributeValues"][":prefix"]["S"].as_str().unwrap_or_default();
                let entries = entries.filter(|(key, _)| key.2.starts_with(prefix));
                let items: Vec<Value> = entries.take(PAGE_SIZE).map(|(_, item)| convert_item(item)).collect();
                match items.get(PAGE_SIZE - 1) {
                    Some(last) => json!({"Items": items, "LastEvaluatedKey": {"pk": last["pk"], "sk": last["sk"]}}),
                    None => json!({"Items": items}),
                }
            }
            _ => return None,
        })
    }

    fn execute_write(&mut self, operation: &str, request: &Value) -> (u16, Value) {
        match operation {
            "BatchWriteItem" => return self.execute_batch(request),
            "TransactWriteItems" => return self.execute_transaction(request),
            "UpdateItem" if get_action_key(request).2 != "generator" && self.should_inject(Fault::LoseWrite) => {}
            _ => {
                if self.apply_actions(&[(operation.trim_end_matches("Item"), request)]).is_err() {
                    return build_error(400, "ConditionalCheckFailedException");
                }
            }
        }
        (200, json!({}))
    }

    fn execute_batch(&mut self, request: &Value) -> (u16, Value) {
        let mut unprocessed_writes = BTreeMap::<&str, Vec<&Value>>::new();
        let mut has_timed_out = false;
        for (table, writes) in list_members(&request["RequestItems"]) {
            for (index, write) in list_elements(writes).enumerate() {
                let item = &write["PutRequest"]["Item"];
                let key = build_item_key(table, item);
                let slow_player = find_slot_player(&key).filter(|&player| is_slow_player(player));
                has_timed_out |= self.fault == Fault::TimeOutSomePlayers && slow_player.is_some();
                let is_skipped = match self.fault {
                    Fault::RefuseSomePlayers => slow_player.is_some(),
                    Fault::TimeOutSomePlayers => slow_player.is_some_and(|player| player % 2 == 1),
                    Fault::ProcessOneItem => index > 0,
                    _ => false,
                };
                if is_skipped {
                    unprocessed_writes.entry(table).or_default().push(write);
                } else {
                    self.batch_item_count += 1;
                    self.items.insert(key, Item::from_json(&item.to_string()).unwrap());
                }
            }
        }
        if has_timed_out {
            return build_error(500, "InternalServerError");
        }
        (200, json!({"UnprocessedItems": unprocessed_writes}))
    }

    fn execute_transaction(&mut self, request: &Value) -> (u16, Value) {
        assert_eq!(request["ClientRequestToken"].as_str().map(str::len), Some(36));
        let mut actions: Vec<(&str, &Value)> =
            list_elements(&request["TransactItems"]).flat_map(list_members).collect();
        let keys: std::collections::BTreeSet<_> = actions.iter().map(|(_, action)| get_action_key(action)).collect();
        assert_eq!(keys.len(), actions.len(), "two actions on one item in request={request}");
        if actions[0].0 == "Delete" && self.should_inject(Fault::DuplicateItem) {
            actions.remove(0);
        }
        if self.should_inject(Fault::TruncateTransaction) {
            actions.pop();
        }
        if let Err(failed_index) = self.apply_actions(&actions) {
            let get_code = |index| if index == failed_index { "ConditionalCheckFailed" } else { "None" };
            let (status, mut error) = build_error(400, "TransactionCanceledException");
            error["CancellationReasons"] = (0..actions.len()).map(|index| json!({"Code": get_code(index)})).collect();
            return (status, error);
        }
        if self.should_inject(Fault::RepeatTransaction) {
            let _ = self.apply_actions(&actions);
        }
        (200, json!({}))
    }

    /// Applies all actions, or none and returns the index of a false condition.
    fn apply_actions(&mut self, actions: &[(&str, &Value)]) -> Result<(), usize> {
        let mut changes = Vec::new();
        for (index, &(name, action)) in actions.iter().enumerate() {
            let key = get_action_key(action);
            match parse_action(name, action).evaluate(self.items.get(&key)) {
                Ok(change) => changes.push((key, change)),
                Err(WriteFailure::ConditionFailed) => return Err(index),
                Err(error) => panic!("invalid action={action}: {error}"),
            }
        }
        for (key, change) in changes {
            let previous_item = match change {
                Change::Put(item) => self.items.insert(key.clone(), item),
                Change::Delete => self.items.remove(&key),
                Change::Keep => None,
            };
            self.previous_items.extend(previous_item.map(|item| (key, item)));
        }
        Ok(())
    }
}
