//! Keeps the [`CallRecord`]s of plain writes, and of transactions without a token, in a retention log.

use crate::retention::{RecordId, RecordWriter, Retained};
use coppicedb_model::Projection;
use coppicedb_protocol::{CallRecord, CallRecords, TryHistory, WriteResult};

/// The retry records of one plain write.
pub(crate) struct WriteRecords<'a> {
    pub(crate) writer: RecordWriter<'a>,
    /// See [`coppicedb_protocol::ItemWrite::get_returned_paths`].
    pub(crate) returned_paths: Option<&'a Projection>,
}

impl CallRecords for WriteRecords<'_> {
    type CallResult = WriteResult;

    fn read_record(&mut self, id: u128) -> Option<CallRecord<WriteResult>> {
        match self.writer.find_record(RecordId::from_write_call(id))? {
            Retained::Write(record) => Some(record),
            Retained::Version3Write(result) => {
                let result = result.map(|receipt| receipt.select_paths(self.returned_paths));
                Some(CallRecord { result, tries: TryHistory::default() })
            }
            _ => None,
        }
    }

    fn write_record(&mut self, id: u128, record: CallRecord<WriteResult>, is_replacement: bool) {
        self.writer.write_record(RecordId::from_write_call(id), Retained::Write(record), is_replacement);
    }
}

/// Assigns each try of a transaction without a token to a call. The result is the id of that call's ledger key.
pub(crate) struct TransactionRecords<'a>(pub(crate) RecordWriter<'a>);

impl CallRecords for TransactionRecords<'_> {
    type CallResult = u128;

    fn read_record(&mut self, id: u128) -> Option<CallRecord<u128>> {
        match self.0.find_record(RecordId::from_transaction_call(id))? {
            Retained::TransactionCall(record) => Some(record),
            _ => None,
        }
    }

    fn write_record(&mut self, id: u128, record: CallRecord<u128>, is_replacement: bool) {
        self.0.write_record(RecordId::from_transaction_call(id), Retained::TransactionCall(record), is_replacement);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::RETRY_RECORDS;
    use crate::retention::RetentionLog;
    use coppicedb_model::{Item, KeyPosition};
    use coppicedb_protocol::{CallIdentity, MemoryGroupStore, Timestamp, WriteReceipt};
    use std::time::Duration;

    #[test]
    fn test_version_3_result_is_projected_once_for_all_retries() {
        let create_result = |elements: &str| {
            let new_item = Some(Item::from_json(&format!(r#"{{"slots":{{"L":[{elements}]}}}}"#)).unwrap());
            Ok(WriteReceipt { timestamp: Timestamp(1), old_item: None, new_item, size_bytes: 9 })
        };
        let mut store = MemoryGroupStore::default();
        let mut log = RetentionLog::load(&mut store, RETRY_RECORDS, Duration::from_secs(300));
        let content = Retained::Version3Write(create_result(r#"{"N":"1"},{"N":"2"}"#));
        log.insert_record(&mut store, 0, RecordId::from_write_call(7), b"key", content);
        let paths = Projection::parse("slots[1]").unwrap();
        let writer = log.open_writer(&mut store, 0, KeyPosition::from_key(b"key"));
        let mut records = WriteRecords { writer, returned_paths: Some(&paths) };
        for try_number in [2, 3] {
            assert_eq!(records.answer_try(CallIdentity::new(7, try_number)).ok(), Some(create_result(r#"{"N":"2"}"#)));
        }
    }
}
