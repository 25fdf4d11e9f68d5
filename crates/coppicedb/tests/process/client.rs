//! A minimal DynamoDB client that retries as the SDKs do, with one invocation id for all tries of a call.

use crate::harness::TIMEOUT;
use coppicedb_api::{AccessKey, Signer};
use serde_json::{Value, json};
use std::time::{Duration, Instant, SystemTime};

fn create_agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).http_status_as_error(false).timeout_global(Some(TIMEOUT)).build().into()
}

/// Returns the status and the body, or `None` if the connection failed.
pub fn send_get(url: &str, path: &str) -> Option<(u16, String)> {
    let mut response = create_agent().get(format!("{url}{path}")).call().ok()?;
    Some((response.status().as_u16(), response.body_mut().read_to_string().ok()?))
}

/// Returns the JSON body of the response, or `None` if the connection failed.
pub fn send_post(url: &str, path: &str, body: &Value) -> Option<Value> {
    let mut response = create_agent().post(format!("{url}{path}")).send(body.to_string()).ok()?;
    serde_json::from_slice(&response.body_mut().read_to_vec().ok()?).ok()
}

/// Returns the parameters of CreateTable for a table whose only key is the number `id`.
pub fn build_table_definition(name: &str) -> Value {
    json!({
        "TableName": name,
        "BillingMode": "PAY_PER_REQUEST",
        "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}],
        "AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "N"}],
    })
}

pub struct Client {
    urls: Vec<String>,
    url_index: usize,
    agent: ureq::Agent,
    pub access_key: Option<AccessKey>,
    pub user_agent: &'static str,
    /// The retryable errors that a server answered with. A failed connection is not one.
    pub retried_errors: Vec<Value>,
}

impl Client {
    /// Creates a client that uses one URL until it fails, and then the next.
    pub fn new(urls: Vec<String>) -> Self {
        let url_index = fastrand::usize(..urls.len());
        Self {
            urls,
            url_index,
            agent: create_agent(),
            access_key: None,
            user_agent: "test",
            retried_errors: Vec::new(),
        }
    }

    /// Sends one try. Returns the status and the body, or `None` if the connection failed.
    pub fn send_try(&self, operation: &str, body: &Value, call_id: u128, try_number: u32) -> Option<(u16, Value)> {
        let url = &self.urls[self.url_index];
        let known_operation = coppicedb_api::Operation::ALL.iter().find(|known| known.get_name() == operation);
        let target = format!("{}{operation}", known_operation.expect("the operation exists").get_target_prefix());
        let body = body.to_string();
        let mut request = self
            .agent
            .post(url)
            .content_type("application/x-amz-json-1.0")
            .header("x-amz-target", &target)
            .header("user-agent", self.user_agent)
            .header("amz-sdk-invocation-id", format!("{call_id:032x}"))
            .header("amz-sdk-request", format!("attempt={try_number}"));
        if let Some(access_key) = &self.access_key {
            let mut signer = Signer::new(access_key.clone(), "us-east-1");
            let headers = [("host", url.trim_start_matches("http://")), ("x-amz-target", &target)];
            let signature = signer.sign_request("POST", "/", &headers, body.as_bytes(), SystemTime::now());
            request =
                request.header("x-amz-date", signature.timestamp).header("authorization", signature.authorization);
        }
        let mut response = request.send(body).ok()?;
        Some((response.status().as_u16(), serde_json::from_slice(&response.body_mut().read_to_vec().ok()?).unwrap()))
    }

    /// Sends a signed request to `/admin/OPERATION`, and returns its status.
    pub fn send_admin_request(&self, operation: &str, body: &str) -> u16 {
        let (url, path) = (&self.urls[self.url_index], format!("/admin/{operation}"));
        let mut signer = Signer::new(self.access_key.clone().expect("the client has a key"), "us-east-1");
        let headers = [("host", url.trim_start_matches("http://"))];
        let signature = signer.sign_request("POST", &path, &headers, body.as_bytes(), SystemTime::now());
        let request = self.agent.post(format!("{url}{path}")).header("x-amz-date", signature.timestamp);
        request.header("authorization", signature.authorization).send(body).unwrap().status().as_u16()
    }

    /// Retries until the call succeeds or fails permanently. The error is the name of its type.
    pub fn call_operation(&mut self, operation: &str, body: &Value) -> Result<Value, String> {
        self.send_tries(operation, body, fastrand::u128(..), 1)
    }

    /// Is [`Self::call_operation`] for the call with `call_id`, starting at `first_try`.
    pub fn send_tries(
        &mut self,
        operation: &str,
        body: &Value,
        call_id: u128,
        first_try: u32,
    ) -> Result<Value, String> {
        let deadline = Instant::now() + TIMEOUT;
        for try_number in (first_try..).take_while(|_| Instant::now() < deadline) {
            match self.send_try(operation, body, call_id, try_number) {
                Some((200, response)) => return Ok(response),
                Some((status, error)) => {
                    let name = error["__type"].as_str().unwrap().rsplit('#').next().unwrap();
                    if status < 500 && name != "ThrottlingException" {
                        return Err(name.into());
                    }
                    self.retried_errors.push(error);
                }
                None => {}
            }
            self.url_index = (self.url_index + 1) % self.urls.len();
            std::thread::sleep(Duration::from_millis(20));
        }
        panic!("timeout in operation={operation}; last error={:?}", self.retried_errors.last())
    }

    /// Creates the table of [`build_table_definition`].
    pub fn create_table(&mut self, name: &str) {
        self.call_operation("CreateTable", &build_table_definition(name)).unwrap();
    }
}
