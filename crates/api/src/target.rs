//! The supported operations, and the reasons for refusing the others.

use crate::Role;
use crate::error::{ApiError, ErrorKind};

macro_rules! define_operations {
    ($($name:ident),* $(,)?) => {
        /// A supported DynamoDB operation. `operation as usize` is its index in [`Operation::ALL`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        #[allow(missing_docs)]
        pub enum Operation { $($name),* }

        impl Operation {
            /// Every operation.
            pub const ALL: &[Self] = &[$(Self::$name),*];

            /// Returns the name in the `X-Amz-Target` header.
            pub fn get_name(self) -> &'static str {
                match self { $(Self::$name => stringify!($name)),* }
            }
        }
    };
}

define_operations!(
    GetItem,
    UpdateItem,
    PutItem,
    TransactWriteItems,
    DeleteItem,
    TransactGetItems,
    Query,
    Scan,
    BatchGetItem,
    BatchWriteItem,
    CreateTable,
    DescribeTable,
    ListTables,
    UpdateTable,
    DeleteTable,
    TagResource,
    UntagResource,
    ListTagsOfResource,
    UpdateTimeToLive,
    DescribeTimeToLive,
    DescribeContinuousBackups,
    DescribeEndpoints,
    DescribeLimits,
    ListStreams,
    DescribeStream,
    GetShardIterator,
    GetRecords,
);

/// Substrings of the targets of unsupported operations, and the feature that each belongs to.
const UNSUPPORTED_FEATURES: [(&str, &str); 9] = [
    ("Kinesis", "Kinesis destinations"),
    ("Execute", "PartiQL"),
    ("Backup", "this operation; use `coppice backup`"),
    ("Restore", "this operation; use `coppice restore`"),
    ("Export", "this operation; use `coppice export`"),
    ("Import", "this operation; use `coppice import`"),
    ("GlobalTable", "global tables"),
    ("Replica", "global tables"),
    ("ResourcePolicy", "resource policies"),
];

impl Operation {
    /// Parses the value of an `X-Amz-Target` header.
    pub(crate) fn from_target(target: &[u8]) -> Result<Self, ApiError> {
        let is_named = |operation: &Self| {
            target.strip_suffix(operation.get_name().as_bytes()) == Some(operation.get_target_prefix().as_bytes())
        };
        Self::ALL.iter().copied().find(is_named).ok_or_else(|| {
            let target = String::from_utf8_lossy(target);
            let feature = UNSUPPORTED_FEATURES.iter().find(|(substring, _)| target.contains(substring));
            let feature = feature.map_or("this operation", |(_, feature)| feature);
            let message = format!("X-Amz-Target={target:?}: CoppiceDB does not support {feature}");
            ApiError::new(ErrorKind::UnknownOperation, message)
        })
    }

    /// Returns what precedes the name in the `X-Amz-Target` header.
    pub fn get_target_prefix(self) -> &'static str {
        match self {
            Self::ListStreams | Self::DescribeStream | Self::GetShardIterator | Self::GetRecords => {
                "DynamoDBStreams_20120810."
            }
            _ => "DynamoDB_20120810.",
        }
    }

    pub(crate) fn is_multi_item_read(self) -> bool {
        matches!(self, Self::Query | Self::Scan | Self::BatchGetItem | Self::TransactGetItems | Self::GetRecords)
    }

    /// Returns whether the operation can change items or tables.
    pub fn is_mutation(self) -> bool {
        self.get_required_role() > Role::ReadOnly
    }

    pub(crate) fn get_required_role(self) -> Role {
        match self {
            Self::GetItem
            | Self::TransactGetItems
            | Self::Query
            | Self::Scan
            | Self::BatchGetItem
            | Self::DescribeTable
            | Self::ListTables => Role::ReadOnly,
            Self::ListTagsOfResource | Self::DescribeTimeToLive | Self::DescribeContinuousBackups => Role::ReadOnly,
            Self::DescribeEndpoints | Self::DescribeLimits => Role::ReadOnly,
            Self::ListStreams | Self::DescribeStream | Self::GetShardIterator | Self::GetRecords => Role::ReadOnly,
            Self::PutItem | Self::UpdateItem | Self::DeleteItem | Self::TransactWriteItems | Self::BatchWriteItem => {
                Role::ReadWrite
            }
            Self::CreateTable
            | Self::UpdateTable
            | Self::DeleteTable
            | Self::TagResource
            | Self::UntagResource
            | Self::UpdateTimeToLive => Role::Admin,
        }
    }
}
