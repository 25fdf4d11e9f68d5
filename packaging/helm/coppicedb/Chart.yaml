apiVersion: v2
name: coppicedb
description: A replicated key-value database that speaks DynamoDB's protocol
type: application
version: 0.3.0
appVersion: 0.3.0
