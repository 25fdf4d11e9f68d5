//! DynamoDB wire protocol: HTTP, SigV4, validation and errors.
