// The console with mocked admin responses for 200,000 leaves, 1,000 nodes and 10,000 tables.
/** @import { OutlineRow, Responses } from "../../crates/coppicedb/console/types.js" */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { openPage, saveScreenshots, startCluster, waitForText, waitUntil } from "./harness.js";

const LEAF_COUNT = 200_000;
const NODE_COUNT = 1_000;
const DOWN_NODE_ID = 777;
const DEGRADED_NODE_ID = 2;

const { url, stopCluster } = await startCluster(1);
after(stopCluster);

/** @template Entry @param {number} length @param {(index: number) => Entry} createEntry */
const createList = (length, createEntry) => Array.from({ length }, (_, index) => createEntry(index));
/** @param {number} leafCount @param {number} seed */
const createTotals = (leafCount, seed = 0) => ({
  leaf_count: leafCount,
  size_bytes: leafCount * 40e6,
  write_rate: leafCount * (10 + ((seed * 37) % 11)),
  read_rate: leafCount * 30,
});

/** @param {string[]} expandedIds @returns {OutlineRow[]} */
function listRows(expandedIds, parentId = "", level = 0, parentStart = 0) {
  const width = 16 ** -(level + 1);
  return createList(16, (index) => {
    const [id, start] = [parentId + index.toString(16), parentStart + index * width];
    const isExpanded = expandedIds.includes(id);
    /** @type {OutlineRow} */
    const row = {
      ...createTotals(Math.ceil(LEAF_COUNT * width), index),
      ...{ id, level, kind: "hash_range", is_expanded: isExpanded, end_fraction: start + width },
      ...{ range_leaf_count: 0, migration_count: 0, group_count: 3 },
      first_leaf: { id: index, group_id: 1, start_fraction: start, write_rate: 0, read_rate: 0 },
    };
    return [row, ...(isExpanded ? listRows(expandedIds, id, level + 1, start) : [])];
  }).flat();
}

/** @param {{ expanded_ids?: string[], bucket_count?: number }} parameters @returns {Responses} */
function buildResponses({ expanded_ids: expandedIds = [], bucket_count: bucketCount = 1 }) {
  const nodes = createList(NODE_COUNT, (id) => ({
    ...createTotals(200, id),
    ...{ id, api_url: `http://db${id}.test:8000`, zone: "a", leader_count: 2, replica_count: 6 },
    ...{ up: id !== DOWN_NODE_ID, state: /** @type {const} */ ("up"), disk_capacity_bytes: 9, disk_free_bytes: 6 },
    is_gateway_only: false,
    ...(id === DEGRADED_NODE_ID && { degradation: /** @type {const} */ ("network"), write_rate: 0 }),
  }));
  const groups = createList(2 * NODE_COUNT, (id) => {
    const members = [id, id + 1, id + 2].map((nodeId) => nodeId % NODE_COUNT);
    const isWaiting = members.includes(DOWN_NODE_ID);
    const health = isWaiting ? /** @type {const} */ ("under_replicated") : /** @type {const} */ ("healthy");
    const healthyMembers = members.filter((nodeId) => nodeId !== DOWN_NODE_ID);
    return { id, health, members, healthy_members: healthyMembers, waiting_for: isWaiting ? [DOWN_NODE_ID] : [] };
  });
  const padding = "line\n".repeat(200);
  const keyRates = { write_rate: 123_456, read_rate: 654_321 };
  const keys = createList(5, (index) => ({ hash_key: padding + index + padding, ...keyRates }));
  return {
    status: {
      ...createTotals(LEAF_COUNT),
      ...{ nodes, groups, tables: createList(10_000, (index) => `table-${index}`), is_controller_available: true },
      ...{ under_replicated_group_count: 6, unavailable_group_count: 0 },
      ...{ in_doubt_transaction_count: 1_000, migration_count: 1_000 },
    },
    activity: {
      in_doubt_transactions: createList(1_000, (id) => ({
        attempt: `${id}`,
        coordinator: id,
        age_ms: 2_500,
        group_ids: [1],
      })),
      migrations: createList(1_000, (id) => ({
        table: "table-0",
        partition_id: id,
        source: 1,
        destination: 2,
        size_bytes: 5e7,
      })),
      unavailable_groups: [],
    },
    tree_summary: {
      ...{ leaf_count: LEAF_COUNT, range_leaf_count: 0, is_complete: true, busiest_leaves: [], unavailable_groups: [] },
      buckets: createList(bucketCount, (index) => createTotals(LEAF_COUNT / bucketCount, index)),
    },
    tree_outline: { rows: listRows(expandedIds), is_truncated: false, unavailable_groups: [5] },
    history: {
      unix_seconds: 86_400,
      samples: createList(1_440, (minute) => {
        const summary = { request_count: 1_000 + minute, failure_count: 0, p99_ms: 10, max_ms: 300 };
        const summaries = Object.fromEntries(createList(10, (index) => [`table-${minute + index}`, summary]));
        return { unix_seconds: 60 * minute, operations: { PutItem: summary }, tables: summaries };
      }),
      events: createList(1_000, (index) => ({ unix_seconds: 86_000, message: `Table table-${index} was created` })),
    },
    hot_keys: { hash_keys: keys, items: [], unavailable_groups: [] },
  };
}

/** @param {import("node:test").TestContext} context */
async function openMockedConsole(context) {
  const page = await openPage(context);
  /** @type {string[]} */
  const operations = [];
  await page.route("**/admin/*", (route) => {
    const operation = /** @type {keyof Responses} */ (route.request().url().split("/").at(-1));
    operations.push(operation);
    return route.fulfill({ json: buildResponses(route.request().postDataJSON())[operation] });
  });
  await page.clock.install();
  await page.goto(`${url}/console`);
  await waitForText(page, "#refresh-state", "every 30 s");
  return { page, countRefreshes: () => operations.filter((operation) => operation === "status").length };
}

test("test_large_cluster_has_bounded_dom_and_shows_problems_first", async (context) => {
  const { page } = await openMockedConsole(context);
  await waitForText(page, "#tree-totals", "200,000 leaves");
  await waitForText(page, "#tree", "Incomplete");
  await waitForText(page, "#nodes tbody tr:first-child", `down db${DOWN_NODE_ID}.test`);
  await waitForText(page, "#nodes tbody tr:nth-child(2)", `slow network db${DEGRADED_NODE_ID}.test`);
  await waitForText(page, "#alerts", new RegExp(`waits for db${DOWN_NODE_ID}.test.*remove-node ${DOWN_NODE_ID}`));
  await waitForText(page, "#migrations", "1 → 2");
  await waitForText(page, "#transactions", "2.5 s");
  assert.equal(await page.locator("#tree tbody tr").count(), 16);
  for (const id of ["3", "3a", "3a0"]) await page.click(`#tree [data-id="${id}"]`);
  await page.locator('#tree [data-id="3a0f"]').waitFor();
  assert.equal(await page.evaluate(() => document.activeElement?.getAttribute("data-id")), "3a0");
  const elementCount = await page.locator("*").count();
  assert.ok(elementCount < 2_000, `element_count=${elementCount}`);
  await saveScreenshots(page, "large");

  await page.fill("#node-filter", "db123.");
  assert.equal(await page.locator("#nodes tbody tr").count(), 1);
  await page.fill("#table-filter", "table-9999");
  await page.selectOption("#table", "table-9999");
  await page.locator('#tree [data-id="3"][aria-expanded=false]').waitFor();
  await page.setViewportSize({ width: 420, height: 900 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 420);
});

test("test_numbers_and_long_keys_are_readable_at_every_width", async (context) => {
  const { page } = await openMockedConsole(context);
  await waitForText(page, "#hot-keys", "123,456");
  assert.equal(new Set(await page.locator("#hot-keys .key").allTextContents()).size, 5);
  for (const width of [390, 1_101, 1_280, 1_440]) {
    await page.setViewportSize({ width, height: 900 });
    await saveScreenshots(page, `width-${width}`);
    const clippedTexts = await page.locator("html, .card, .table, td").evaluateAll((elements) => {
      const clippedElements = elements.filter((element) => element.scrollWidth > element.clientWidth + 1);
      return clippedElements.map((element) => element.textContent?.slice(0, 60));
    });
    assert.deepEqual(clippedTexts, [], `width=${width}, clipped_texts=${clippedTexts}`);
    const rowHeights = await page.locator("tr").evaluateAll((rows) => rows.map((row) => row.clientHeight));
    assert.ok(Math.max(...rowHeights) < 100, `width=${width}, row_heights=${rowHeights}`);
  }
});

test("test_polling_slows_in_hidden_tab_and_resumes_when_visible", async (context) => {
  const { page, countRefreshes } = await openMockedConsole(context);
  await page.evaluate(() => Object.defineProperty(document, "hidden", { value: true, configurable: true }));
  await page.clock.fastForward(60_000);
  await waitForText(page, "#refresh-state", "every 450 s");
  const refreshCount = countRefreshes();
  await page.clock.fastForward(120_000);
  await page.click("#collapse");
  assert.equal(countRefreshes(), refreshCount);
  await page.evaluate(() => {
    Object.defineProperty(document, "hidden", { value: false });
    document.dispatchEvent(new Event("visibilitychange"));
  });
  await waitUntil("the refresh of the visible tab", () => countRefreshes() > refreshCount);
});
