// The history of requests and events, and what the console says while one node is paused.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  buildTableDefinition,
  callOperation,
  openPage,
  saveScreenshots,
  startCluster,
  waitForText,
  waitUntil,
} from "./harness.js";

test("test_paused_node_is_an_event_and_fails_no_request", async (context) => {
  const { nodes, url, stopCluster } = await startCluster(3);
  context.after(() => (process.kill(nodes[2].pid, "SIGCONT"), stopCluster()));
  for (const [name, count] of Object.entries({ wallets: 3, inventory: 40 })) {
    await callOperation(url, "CreateTable", buildTableDefinition(name));
    for (let index = 0; index < count; index++) {
      await callOperation(url, "PutItem", { TableName: name, Item: { pk: { S: "a" }, sk: { S: `${index}` } } });
    }
  }
  const page = await openPage(context);
  await page.goto(`${url}/console`);
  await waitForText(page, "#history tr", /^PutItem43[\d.,]+ ms at \d\d:\d\d0$/);
  await waitForText(page, "#history tr", /^wallets3[\d.,]+ ms/);
  await waitForText(page, "#busiest-table", "inventory");
  await callOperation(url, "CreateTable", buildTableDefinition("guilds"));
  await waitForText(page, "#events", "Table guilds was created");
  await waitForText(page, "#health", "Healthy");

  await page.evaluate(() => {
    const markFailure = () => /Requests fail/.test(document.body.textContent) && (document.title = "failed");
    new MutationObserver(markFailure).observe(document.body, { childList: true, subtree: true });
  });
  process.kill(nodes[2].pid, "SIGSTOP");
  await waitForText(page, "#alerts", "The data is safe.");
  await waitForText(page, "#events", `Node ${nodes[2].api_url} is down`);
  assert.equal(await page.title(), "CoppiceDB console");
  await page.selectOption("#history-period", "1440");
  await waitForText(page, "#history tr", /^inventory40[\d.,]+ ms/);
  await page.selectOption("#history-period", "60");
  await saveScreenshots(page, "history");
});

test("test_outage_pause_and_backup_are_events", async (context) => {
  const { nodes, url, stopCluster } = await startCluster(3);
  const backupDirectory = mkdtempSync(join(tmpdir(), "coppice-console-"));
  context.after(async () => {
    for (const { pid } of nodes) process.kill(pid, "SIGCONT");
    await stopCluster();
    rmSync(backupDirectory, { recursive: true });
  });
  await callOperation(url, "CreateTable", buildTableDefinition("wallets"));
  const page = await openPage(context);
  await page.goto(`${url}/console`);
  await page.check("#history-all-rows");
  await waitForText(page, "#events", "This node started");
  await waitForText(page, "#history-start", /since \d\d:\d\d/);

  const runCommand = (/** @type {string[]} */ ...commandArguments) =>
    execFileSync(process.env.COPPICE_BINARY ?? "", [...commandArguments, `--endpoint=${url}`]);
  runCommand("backup", "start", `--destination=file://${backupDirectory}`);
  await waitForText(page, "#events", "The backup was started");
  runCommand("backup", "stop");
  await waitForText(page, "#events", "The backup was stopped");

  process.kill(nodes[0].pid, "SIGSTOP");
  await setTimeout(3_000);
  process.kill(nodes[0].pid, "SIGCONT");
  await waitForText(page, "#events", /This node did not run for at least \d+ s/);

  for (const { pid } of nodes.slice(1)) process.kill(pid, "SIGSTOP");
  const item = { pk: { S: "a" }, sk: { S: "b" } };
  await assert.rejects(callOperation(url, "PutItem", { TableName: "wallets", Item: item }));
  await waitForText(page, "#events", "1 request through this node failed");
  await waitForText(page, "#events", "This node is not ready");
});

test("test_busiest_table_of_the_cluster_counts_the_requests_through_other_nodes", async (context) => {
  const { nodes, url, stopCluster } = await startCluster(3);
  context.after(stopCluster);
  for (const name of ["wallets", "inventory"]) await callOperation(url, "CreateTable", buildTableDefinition(name));
  const item = { pk: { S: "a" }, sk: { S: "b" } };
  await callOperation(url, "PutItem", { TableName: "inventory", Item: item });
  const page = await openPage(context);
  await page.goto(`${url}/console`);
  await waitUntil("the display of the busiest table", async () => {
    await callOperation(nodes[1].api_url, "PutItem", { TableName: "wallets", Item: item });
    return (await page.textContent("#cluster-busiest-table"))?.includes("wallets");
  });
});

test("test_slow_request_has_its_row_and_its_minute_in_the_view_of_a_day", async (context) => {
  const { url, stopCluster } = await startCluster(1);
  context.after(stopCluster);
  const currentMinute = Math.floor(Date.now() / 60_000) * 60;
  // It is the last minute of a column of the chart.
  const slowMinute = currentMinute - 24 * 60;
  const buildSummary = (/** @type {number} */ count, /** @type {number} */ timeMs) => ({
    request_count: count,
    failure_count: 0,
    p99_ms: timeMs,
    max_ms: timeMs,
  });
  const tables = Object.fromEntries(Array.from({ length: 12 }, (_, index) => [`busy-${index}`, buildSummary(50, 1)]));
  const operations = { Scan: buildSummary(1, 1) };
  let events = Array.from({ length: 12 }, (_, index) => ({ unix_seconds: slowMinute + index, message: `n${index}.` }));
  const samples = [
    { unix_seconds: slowMinute, operations, tables: { archive: buildSummary(1, 4_000) } },
    { unix_seconds: currentMinute, operations, tables },
  ];
  const page = await openPage(context);
  await page.route("**/admin/history", (route) =>
    route.fulfill({ json: { unix_seconds: currentMinute, samples, events } }),
  );
  await page.goto(`${url}/console`);
  await waitForText(page, "#history", "and 4 more");
  await page.selectOption("#history-period", "1440");
  const expectedTime = new Date(slowMinute * 1000).toLocaleTimeString("en-GB").slice(0, 5);
  await waitForText(page, "#history tr", `archive14,000 ms at ${expectedTime}`);
  await page.check("#history-all-rows");
  await waitForText(page, "#history tr", "busy-11");
  events = [{ unix_seconds: currentMinute, message: "This node started" }];
  await waitForText(page, "#events", /This node started.*n11\..*n0\./);
});
