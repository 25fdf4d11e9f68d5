// The AWS SDK for JavaScript v3, configured only through the environment that conftest.py sets.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { env } from "node:process";
import { after, before, test } from "node:test";
import {
  ConditionalCheckFailedException,
  DynamoDB,
  TransactionCanceledException,
  waitUntilTableExists,
} from "@aws-sdk/client-dynamodb";
import { DynamoDBDocument, paginateQuery } from "@aws-sdk/lib-dynamodb";

assert.ok(env.AWS_ENDPOINT_URL, "AWS_ENDPOINT_URL must name the test cluster; use tests/clients/run");
const client = new DynamoDB({});
const documents = DynamoDBDocument.from(new DynamoDB({}));
const TableName = `table-${randomUUID()}`;

before(async () => {
  await client.createTable({
    TableName,
    BillingMode: "PAY_PER_REQUEST",
    KeySchema: [
      { AttributeName: "pk", KeyType: "HASH" },
      { AttributeName: "sk", KeyType: "RANGE" },
    ],
    AttributeDefinitions: [
      { AttributeName: "pk", AttributeType: "S" },
      { AttributeName: "sk", AttributeType: "N" },
    ],
  });
  await waitUntilTableExists({ client, maxWaitTime: 120 }, { TableName });
});

after(() => client.deleteTable({ TableName }));

test("test_documents_round_trip", async () => {
  const Key = { pk: "🌳", sk: 1.5 };
  const Item = { ...Key, bytes: new Uint8Array([0, 255]), labels: new Set(["a"]), nested: { list: [null, true, ""] } };
  await documents.put({ TableName, Item });
  assert.deepEqual((await documents.get({ TableName, Key })).Item, Item);
  const { Attributes } = await documents.update({
    TableName,
    Key,
    UpdateExpression: "SET nested.#list = list_append(nested.#list, :tail)",
    ExpressionAttributeNames: { "#list": "list" },
    ExpressionAttributeValues: { ":tail": [7] },
    ReturnValues: "UPDATED_NEW",
  });
  assert.deepEqual(Attributes, { nested: { list: [null, true, "", 7] } });
});

test("test_batches_and_pages", async () => {
  const items = Array.from({ length: 25 }, (_, sk) => ({ pk: "inventory", sk }));
  await documents.batchWrite({ RequestItems: { [TableName]: items.map((Item) => ({ PutRequest: { Item } })) } });
  const query = { TableName, KeyConditionExpression: "pk = :pk", ExpressionAttributeValues: { ":pk": "inventory" } };
  const pages = [];
  for await (const page of paginateQuery({ client: documents, pageSize: 10 }, query)) {
    pages.push(page.Items);
  }
  assert.deepEqual(pages, [items.slice(0, 10), items.slice(10, 20), items.slice(20)]);
  const { Responses } = await documents.batchGet({ RequestItems: { [TableName]: { Keys: [items[3]] } } });
  assert.deepEqual(Responses, { [TableName]: [items[3]] });
});

test("test_errors_have_their_classes_and_members", async () => {
  const Item = { pk: { S: "unique" }, sk: { N: "0" } };
  const Put = { TableName, Item, ConditionExpression: "attribute_not_exists(pk)" };
  await client.transactWriteItems({ TransactItems: [{ Put }] });
  await assert.rejects(client.putItem({ ...Put, ReturnValuesOnConditionCheckFailure: "ALL_OLD" }), (error) => {
    assert.ok(error instanceof ConditionalCheckFailedException);
    assert.deepEqual(error.Item, Item);
    return true;
  });
  await assert.rejects(client.transactWriteItems({ TransactItems: [{ Put }] }), (error) => {
    assert.ok(error instanceof TransactionCanceledException);
    assert.equal(error.CancellationReasons?.[0].Code, "ConditionalCheckFailed");
    return true;
  });
  await assert.rejects(client.scan({ TableName, IndexName: "by_owner" }), { name: "ValidationException" });
  const { Responses } = await client.transactGetItems({ TransactItems: [{ Get: { TableName, Key: Item } }] });
  assert.deepEqual(Responses, [{ Item }]);
});

test("test_skewed_clock_is_corrected_from_the_response", async () => {
  const skewedClient = new DynamoDB({ systemClockOffset: 3_600_000 });
  const { Table, $metadata } = await skewedClient.describeTable({ TableName });
  assert.deepEqual([Table?.TableStatus, $metadata.attempts], ["ACTIVE", 2]);
});
