//! The replicated state of the backup and of the current job: items of system tables, changed by compare-and-set.
//!
//! Two nodes can believe that they are the coordinator. Only one of them can then store its next step.

use crate::cluster::requests::{SYSTEM_KEY_ATTRIBUTE, create_response_error, create_system_table, execute_call};
use crate::{BackupError, Host, Result};
use coppicedb_model::{Condition, Item, Key, TableId, Value, WriteAction, WriteFailure, WriteKind, build_key};
use coppicedb_protocol::{ClientRequest, ClientResponse, ItemWrite, JOB_TABLE_NAME, ReturnedItems};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) struct StoredState<T> {
    name: String,
    key: Key,
    /// Random for each write, and empty while the item does not exist.
    revision: String,
    pub value: T,
}

/// Returns the table of the states, if the node's map has it.
pub(crate) fn find_state_table(host: &impl Host) -> Option<TableId> {
    host.get_map().tables.values().find(|table| table.name == JOB_TABLE_NAME).map(|table| table.id)
}

pub(crate) async fn open_state_table(host: &impl Host) -> Result<TableId> {
    match find_state_table(host) {
        Some(table_id) => Ok(table_id),
        None => Ok(create_system_table(host, JOB_TABLE_NAME).await?.id),
    }
}

/// Returns the value of the state `name`, or the default one if the node's map has no table of states. It never
/// waits for the controller, since every status and every scrape of the metrics calls it.
pub(crate) async fn load_state<T: Default + Serialize + DeserializeOwned>(host: &impl Host, name: &str) -> Result<T> {
    let Some(table_id) = find_state_table(host) else { return Ok(T::default()) };
    Ok(StoredState::load(host, table_id, name).await?.value)
}

/// Returns false if the condition of `action` is false.
async fn write_state(host: &impl Host, name: &str, key: Key, action: WriteAction) -> Result<bool> {
    let write = ItemWrite { key, action, returned_items: ReturnedItems::default() };
    match execute_call(host, |call| ClientRequest::Write(write.clone(), call)).await? {
        ClientResponse::Write(Ok(_)) => Ok(true),
        ClientResponse::Write(Err(rejection)) if matches!(rejection.failure, WriteFailure::ConditionFailed) => {
            Ok(false)
        }
        ClientResponse::Write(Err(rejection)) => {
            Err(BackupError::Permanent(format!("the state {name:?} cannot be stored: {}", rejection.failure)))
        }
        _ => Err(create_response_error()),
    }
}

pub(crate) async fn delete_state(host: &impl Host, table_id: TableId, name: &str) -> Result<()> {
    let action = WriteAction { kind: WriteKind::Delete, condition: None };
    write_state(host, name, build_key(table_id, name.as_bytes(), &[]), action).await.map(drop)
}

impl<T: Default + Serialize + DeserializeOwned> StoredState<T> {
    /// Returns a state that can be saved only if it does not exist.
    pub fn new(table_id: TableId, name: &str, value: T) -> Self {
        Self { name: name.into(), key: build_key(table_id, name.as_bytes(), &[]), revision: String::new(), value }
    }

    pub async fn load(host: &impl Host, table_id: TableId, name: &str) -> Result<Self> {
        let key = build_key(table_id, name.as_bytes(), &[]);
        let response = execute_call(host, |call| ClientRequest::Read([key.clone()].into(), call.try_number)).await?;
        let ClientResponse::Items(items) = response else { return Err(create_response_error()) };
        let get_text = |attribute| items.first()?.as_ref()?.get_attribute(attribute)?.as_str();
        let value = get_text("content").map(serde_json::from_str).transpose();
        let value = value.map_err(|error| BackupError::Permanent(format!("the state {name:?} is invalid: {error}")))?;
        let revision = get_text("revision").unwrap_or_default().into();
        Ok(Self { name: name.into(), key, revision, value: value.unwrap_or_default() })
    }

    /// Returns whether another writer has changed the state since it was loaded.
    pub async fn has_changed(&self, host: &impl Host) -> Result<bool> {
        Ok(Self::load(host, TableId::from_key(&self.key), &self.name).await?.revision != self.revision)
    }

    /// Stores `value`, unless another writer has changed the state since it was loaded.
    pub async fn save(&mut self, host: &impl Host) -> Result<()> {
        match self.try_save(host).await? {
            true => Ok(()),
            false => Err(BackupError::Transient(format!("another node has changed the state {:?}", self.name))),
        }
    }

    /// Like [`Self::save`], but returns false if another writer has changed the state.
    pub async fn try_save(&mut self, host: &impl Host) -> Result<bool> {
        let revision = format!("{:x}", host.generate_id());
        let content = serde_json::to_string(&self.value).expect("a state has only string keys");
        let attributes = [(SYSTEM_KEY_ATTRIBUTE, self.name.as_str()), ("content", &content), ("revision", &revision)];
        let item = Item::from_attributes(attributes.map(|(name, text)| (name, Value::from_string(text))));
        let values = format!(r#"{{":expected":{{"S":"{}"}}}}"#, self.revision);
        let condition = Condition::parse("attribute_not_exists(revision) OR revision = :expected", &values);
        let action = WriteAction { kind: WriteKind::Put(item), condition: Some(condition.expect("the text is valid")) };
        let is_saved = write_state(host, &self.name, self.key.clone(), action).await?;
        if is_saved {
            self.revision = revision;
        }
        Ok(is_saved)
    }
}
