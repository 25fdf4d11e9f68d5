// Secondary indexes through the AWS SDK for JavaScript v3 and ElectroDB.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { env } from "node:process";
import { after, before, test } from "node:test";
import { DynamoDB } from "@aws-sdk/client-dynamodb";
import { DynamoDBDocument, paginateQuery } from "@aws-sdk/lib-dynamodb";
import { Entity, Service } from "electrodb";

assert.ok(env.AWS_ENDPOINT_URL, "AWS_ENDPOINT_URL must name the test cluster; use tests/clients/run");
const client = new DynamoDB({});
const documents = DynamoDBDocument.from(new DynamoDB({}));
const TableName = `table-${randomUUID()}`;

/**
 * @param {string} hashName
 * @param {string} sortName
 * @returns {import("@aws-sdk/client-dynamodb").KeySchemaElement[]}
 */
function buildKeySchema(hashName, sortName) {
  return [
    { AttributeName: hashName, KeyType: "HASH" },
    { AttributeName: sortName, KeyType: "RANGE" },
  ];
}

before(async () => {
  await client.createTable({
    TableName,
    BillingMode: "PAY_PER_REQUEST",
    KeySchema: buildKeySchema("pk", "sk"),
    AttributeDefinitions: ["pk", "sk", "gsi1pk", "gsi1sk", "lsi1sk"].map((name) => ({
      AttributeName: name,
      AttributeType: "S",
    })),
    GlobalSecondaryIndexes: [
      { IndexName: "gsi1", KeySchema: buildKeySchema("gsi1pk", "gsi1sk"), Projection: { ProjectionType: "ALL" } },
    ],
    LocalSecondaryIndexes: [
      { IndexName: "lsi1", KeySchema: buildKeySchema("pk", "lsi1sk"), Projection: { ProjectionType: "ALL" } },
    ],
  });
});

after(() => client.deleteTable({ TableName }));

test("test_sdk_pages_through_a_global_index", async () => {
  const names = ["a", "b", "c", "d", "e"];
  await Promise.all(names.map((name) => documents.put({ TableName, Item: { pk: name, sk: "0", gsi1pk: "x", gsi1sk: name } })));
  const input = {
    TableName,
    IndexName: "gsi1",
    KeyConditionExpression: "gsi1pk = :x",
    ExpressionAttributeValues: { ":x": "x" },
    ConsistentRead: true,
    ScanIndexForward: false,
  };
  const keys = [];
  for await (const page of paginateQuery({ client: documents, pageSize: 2 }, input)) {
    keys.push(...(page.Items ?? []).map((item) => item.pk));
  }
  assert.deepEqual(keys, names.reverse());
});

test("test_electrodb_queries_indexes_and_collections", async () => {
  const offers = new Entity({
    model: { service: "market", entity: "offer", version: "1" },
    attributes: {
      seller: { type: "string" },
      itemId: { type: "string" },
      kind: { type: "string", required: true },
      price: { type: "number", required: true, padding: { length: 6, char: "0" } },
    },
    indexes: {
      byId: { pk: { field: "pk", composite: ["seller"] }, sk: { field: "sk", composite: ["itemId"] } },
      bySeller: { index: "lsi1", pk: { field: "pk", composite: ["seller"] }, sk: { field: "lsi1sk", composite: ["price"] } },
      byKind: {
        index: "gsi1",
        collection: "trading",
        pk: { field: "gsi1pk", composite: ["kind"] },
        sk: { field: "gsi1sk", composite: ["price"] },
      },
    },
  });
  const requests = new Entity({
    model: { service: "market", entity: "request", version: "1" },
    attributes: { buyer: { type: "string" }, kind: { type: "string" } },
    indexes: {
      byId: { pk: { field: "pk", composite: ["buyer"] }, sk: { field: "sk", composite: ["kind"] } },
      byKind: {
        index: "gsi1",
        collection: "trading",
        pk: { field: "gsi1pk", composite: ["kind"] },
        sk: { field: "gsi1sk", composite: ["buyer"] },
      },
    },
  });
  const market = new Service({ offers, requests }, { client: documents, table: TableName });
  await offers.put([40, 5, 300].map((price) => ({ seller: "ada", itemId: `item${price}`, kind: "sword", price }))).go();
  await requests.create({ buyer: "bob", kind: "sword" }).go();
  await offers.patch({ seller: "ada", itemId: "item5" }).set({ price: 50 }).go();

  const cheapOffers = await offers.query.byKind({ kind: "sword" }).lt({ price: 100 }).go({ consistent: true, limit: 1, pages: "all" });
  assert.deepEqual(cheapOffers.data.map((offer) => offer.price), [40, 50]);
  const ownOffers = await offers.query.bySeller({ seller: "ada" }).go({ consistent: true, order: "desc" });
  assert.deepEqual(ownOffers.data.map((offer) => offer.price), [300, 50, 40]);
  const { data } = await market.collections.trading({ kind: "sword" }).go();
  assert.deepEqual([data.offers.length, data.requests], [3, [{ buyer: "bob", kind: "sword" }]]);
});
