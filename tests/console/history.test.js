// The history of requests and events, and what the console says while one node is paused.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  buildTableDefinition,
  callOperation,
  openPage,
  saveScreenshots,
  startCluster,
  waitForText,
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
