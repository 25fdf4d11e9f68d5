apiVersion: v2
name: coppicedb
description: A replicated key-value database that speaks DynamoDB's protocol
type: application
version: 0.1.0
appVersion: 0.1.0
