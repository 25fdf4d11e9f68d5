//! The replicated state of the backup and of the current job: one item each, changed by compare-and-set.
//!
//! Two nodes can believe that they are the coordinator. Only one of them can then store its next step.

use crate::cluster::{SYSTEM_KEY_ATTRIBUTE, create_response_error, create_system_table, execute_call};
use crate::{BackupError, Host, Result};
use coppicedb_model::{Condition, Item, Key, TableId, Value, WriteAction, WriteKind, build_key};
use coppicedb_protocol::{ClientRequest, ClientResponse, ItemWrite, JOB_TABLE_NAME, ReturnedItems};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) struct StoredState<T> {
    name: &'static str,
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

impl<T: Default + Serialize + DeserializeOwned> StoredState<T> {
    pub async fn load(host: &impl Host, table_id: TableId, name: &'static str) -> Result<Self> {
        let key = build_key(table_id, name.as_bytes(), &[]);
        let response = execute_call(host, |call| ClientRequest::Read([key.clone()].into(), call.try_number)).await?;
        let ClientResponse::Items(items) = response else { return Err(create_response_error()) };
        let get_text = |attribute| items.first()?.as_ref()?.get_attribute(attribute)?.as_str();
        let value = get_text("content").map(serde_json::from_str).transpose();
        let value = value.map_err(|error| BackupError::Permanent(format!("the state {name:?} is invalid: {error}")))?;
        Ok(Self {
            name,
            key,
            revision: get_text("revision").unwrap_or_default().into(),
            value: value.unwrap_or_default(),
        })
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
        let attributes = [(SYSTEM_KEY_ATTRIBUTE, self.name), ("content", &content), ("revision", &revision)];
        let item = Item::from_attributes(attributes.map(|(name, text)| (name, Value::from_string(text))));
        let values = format!(r#"{{":expected":{{"S":"{}"}}}}"#, self.revision);
        let condition = Condition::parse("attribute_not_exists(revision) OR revision = :expected", &values);
        let action = WriteAction { kind: WriteKind::Put(item), condition: Some(condition.expect("the text is valid")) };
        let write = ItemWrite { key: self.key.clone(), action, returned_items: ReturnedItems::default() };
        match execute_call(host, |call| ClientRequest::Write(write.clone(), call)).await? {
            ClientResponse::Write(Ok(_)) => self.revision = revision,
            _ => return Ok(false),
        }
        Ok(true)
    }
}
