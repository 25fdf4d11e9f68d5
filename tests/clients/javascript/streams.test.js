// A stream through the AWS SDK for JavaScript v3.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { env } from "node:process";
import { test } from "node:test";
import { DynamoDB } from "@aws-sdk/client-dynamodb";
import { DynamoDBStreams } from "@aws-sdk/client-dynamodb-streams";

assert.ok(env.AWS_ENDPOINT_URL, "AWS_ENDPOINT_URL must name the test cluster; use tests/clients/run");
const client = new DynamoDB({});
const streams = new DynamoDBStreams({});

test("test_sdk_reads_a_transaction_from_the_stream_of_a_deleted_table", async () => {
  const TableName = `table-${randomUUID()}`;
  await client.createTable({
    TableName,
    BillingMode: "PAY_PER_REQUEST",
    KeySchema: [{ AttributeName: "pk", KeyType: "HASH" }],
    AttributeDefinitions: [{ AttributeName: "pk", AttributeType: "S" }],
    StreamSpecification: { StreamEnabled: true, StreamViewType: "NEW_IMAGE" },
  });
  const items = ["a", "b", "c", "d", "e"].map((name) => ({ pk: { S: name }, icon: { B: Uint8Array.of(0, 255) } }));
  await client.transactWriteItems({ TransactItems: items.map((Item) => ({ Put: { TableName, Item } })) });
  await client.deleteTable({ TableName });

  const StreamArn = (await streams.listStreams({ TableName })).Streams?.[0]?.StreamArn;
  const records = [];
  for (const { ShardId } of (await streams.describeStream({ StreamArn })).StreamDescription?.Shards ?? []) {
    let { ShardIterator } = await streams.getShardIterator({ StreamArn, ShardId, ShardIteratorType: "TRIM_HORIZON" });
    while (ShardIterator) {
      const page = await streams.getRecords({ ShardIterator, Limit: 1 });
      records.push(...(page.Records ?? []));
      ShardIterator = page.NextShardIterator;
    }
  }
  assert.deepEqual(new Set(records.map((record) => record.dynamodb?.NewImage)), new Set(items));
  assert.equal(new Set(records.map((record) => record.eventID?.split("-").slice(0, 2).join())).size, 1);
  assert.ok(records.every((record) => record.dynamodb?.ApproximateCreationDateTime instanceof Date));
});
