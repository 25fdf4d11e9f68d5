// The console on a real three-node cluster. The last test kills a node.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { buildTableDefinition, callOperation, openPage, saveScreenshots } from "./harness.js";
import { startCluster, startProcess, waitForText, waitUntil } from "./harness.js";

const { url, nodes, stopCluster } = await startCluster(3);
after(stopCluster);

/** @param {string} table @param {number} writeRate */
async function setSplitWriteRate(table, writeRate) {
  const body = JSON.stringify({ table, write_rate: writeRate });
  return (await fetch(`${url}/admin/set_limits`, { method: "POST", body })).ok;
}

test("test_empty_cluster_is_healthy", async (context) => {
  const page = await openPage(context);
  await page.goto(`${url}/console`);
  await waitForText(page, "#health", "Healthy");
  await waitForText(page, "#tree", "no table yet");
  await waitForText(page, "#first-steps", `coppice bench viral --endpoints ${url} `);
  assert.equal(await page.locator("#nodes tbody tr").count(), 3);
  assert.ok(await page.locator("#sign-in").isHidden());
});

test("test_viral_key_appears_in_hot_keys_tree_and_heat_map", async (context) => {
  const options = [`--endpoints=${url}`, "--players=60", "--rate=400", "--duration=60", "--threads=1"];
  context.after(startProcess(["bench", "viral", ...options]).stopProcess);
  const page = await openPage(context);
  await page.goto(`${url}/console#viral`);
  await waitForText(page, "#hot-keys", "player");
  await waitUntil("the change of the split limit", () => setSplitWriteRate("viral", 60));
  await waitForText(page, "#splits", "split");
  await waitForText(page, "#hot-keys tbody tr:first-child", "guild");
  assert.equal(await page.locator("#tree [aria-expanded=true]").count(), 0);

  const collapsedButtons = page.locator("#tree tr", { hasText: /range lea|guild/ }).locator("[aria-expanded=false]");
  await waitUntil("the display of the viral key's leaves", async () => {
    await collapsedButtons.evaluateAll((buttons) => /** @type {HTMLElement | undefined} */ (buttons[0])?.click());
    await page.waitForResponse("**/admin/tree_outline");
    return (await page.locator("#tree .leaf", { hasText: /^from slot/ }).count()) > 0;
  });

  await page.locator("#heat-map").hover({ position: { x: 780, y: 100 } });
  await waitForText(page, "#heat-map-detail", /hash .*% · \d+ writes\/s/);
  const colorCount = await page.locator("#heat-map").evaluate((/** @type {HTMLCanvasElement} */ canvas) => {
    const pixels = canvas.getContext("2d")?.getImageData(canvas.width - 2, 10, 1, canvas.height - 40).data;
    return new Set(new Uint32Array(pixels?.buffer ?? new ArrayBuffer(0))).size;
  });
  assert.ok(colorCount > 2, `the newest column has color_count=${colorCount}`);
  await saveScreenshots(page, "viral");
  await page.click("#collapse");
  await page.locator("#tree [aria-expanded=true]").first().waitFor({ state: "detached" });
});

test("test_busiest_table_is_selected_unless_the_link_names_another", async (context) => {
  for (const table of ["a-idle", "z-busy"]) await callOperation(url, "CreateTable", buildTableDefinition(table));
  const values = { ":p": { S: "key-without-items" } };
  const query = { TableName: "z-busy", KeyConditionExpression: "pk = :p", ExpressionAttributeValues: values };
  /** @param {string} description @param {() => Promise<unknown>} condition */
  const queryUntil = (description, condition) =>
    waitUntil(description, () => callOperation(url, "Query", query).then(condition));
  await queryUntil("the end of other tables' traffic", async () => {
    const activity = await (await fetch(`${url}/admin/activity`, { method: "POST" })).json();
    return activity.busiest_table === "z-busy";
  });
  const page = await openPage(context);
  await page.goto(`${url}/console`);
  await queryUntil("the display of the hot key", () => page.locator("#hot-keys", { hasText: values[":p"].S }).count());
  assert.equal(await page.inputValue("#table"), "z-busy");
  assert.ok(await page.locator("#first-steps").isHidden());
  await page.goto(`${url}/console#absent`);
  await waitForText(page, "#tree", "no such table: absent");
  assert.equal(await page.inputValue("#table"), "");
});

test("test_paused_page_and_silent_node_are_marked_stale", async (context) => {
  const page = await openPage(context);
  await page.goto(`${url}/console`);
  await waitForText(page, "#health", "Healthy");
  await page.click("#pause");
  await waitForText(page, "#health", "Not current");
  await page.click("#pause");
  await waitForText(page, "#health", "Healthy");
  process.kill(nodes[0].pid, "SIGSTOP");
  try {
    // The message of a request's timeout has its cause in parentheses.
    await waitForText(page, "#error", "did not answer.");
    await waitForText(page, "#health", "Not current");
    assert.equal(await page.locator("#error a").first().getAttribute("href"), `${nodes[1].api_url}/console`);
    // The silence lasts ten minutes on the page's clock, which must not delay the later refreshes.
    await page.evaluate(() => {
      const readClock = performance.now.bind(performance);
      performance.now = () => readClock() + 600_000;
    });
  } finally {
    process.kill(nodes[0].pid, "SIGCONT");
  }
  await waitForText(page, "#health", "Healthy");
  await page.waitForResponse("**/admin/status");
});

test("test_warning_of_the_status_is_shown_and_is_not_healthy", async (context) => {
  const page = await openPage(context);
  await page.route("**/admin/status", async (route) => {
    const status = await (await route.fetch()).json();
    await route.fulfill({ json: { ...status, warnings: ["WARNING: the stream archive fails"] } });
  });
  await page.goto(`${url}/console`);
  await waitForText(page, "#alerts", "the stream archive fails");
  await waitForText(page, "#health", "1 warning");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("test_failure_after_a_slow_refresh_is_marked_before_the_next_refresh", async (context) => {
  const cluster = await startCluster(1);
  context.after(cluster.stopCluster);
  const page = await openPage(context);
  // The first refresh takes ten minutes on the page's clock, and so would the wait for the next.
  const delayRefresh = async (/** @type {import("playwright-core").Route} */ route) => {
    await page.evaluate(() => {
      const readClock = performance.now.bind(performance);
      performance.now = () => readClock() + 600_000;
    });
    await route.continue();
  };
  await page.route("**/admin/activity", delayRefresh, { times: 1 });
  await page.goto(`${cluster.url}/console`);
  await waitForText(page, "#refresh-state", "Updated");
  process.kill(cluster.nodes[0].pid, "SIGKILL");
  await waitForText(page, "#health", "Not current");
});

test("test_lost_quorum_names_the_dead_nodes_and_marks_totals", async (context) => {
  const cluster = await startCluster(4);
  context.after(cluster.stopCluster);
  const page = await openPage(context);
  await page.goto(`${cluster.url}/console`);
  await waitForText(page, "#health", "Healthy");
  const definition = buildTableDefinition("indexed");
  const index = { IndexName: "by-key", KeySchema: definition.KeySchema, Projection: { ProjectionType: "ALL" } };
  await callOperation(cluster.url, "CreateTable", { ...definition, GlobalSecondaryIndexes: [index] });
  await waitForText(page, "#indexes", "active");
  const deadNodes = cluster.nodes.slice(2);
  for (const node of deadNodes) process.kill(node.pid, "SIGKILL");
  await waitForText(page, "#alerts", "Requests fail");
  await waitForText(page, "#indexes", "unknown");
  await waitForText(page, "#totals", "Data (incomplete)");
  await waitForText(page, "#totals", "Migrations (incomplete)");
  await page.waitForResponse(async (response) => {
    /** @type {{ leader: number | null }[]} */
    const groups = response.url().endsWith("/admin/status") ? (await response.json()).groups : [];
    return groups.some((group) => group.leader === null);
  });
  await page.waitForResponse("**/admin/status");
  const row = page.locator("#groups tr", { hasText: /unavailable.*1 \/ 3/ }).first();
  await row.waitFor();
  const missingHosts = await row.locator("div").allTextContents();
  assert.deepEqual(missingHosts.sort(), deadNodes.map((node) => new URL(node.api_url).host));
  assert.equal(await page.locator("#groups td", { hasText: /^0 \/ 3/ }).count(), 0);
  await saveScreenshots(page, "lost-quorum");
});

test("test_keys_with_html_stay_text", async (context) => {
  const hashKey = `<img src=x onerror="document.title='injected'">`;
  const sortKey = "</td><script>document.title='injected'</script>";
  await callOperation(url, "CreateTable", buildTableDefinition("markup"));
  await waitUntil("the change of the split limit", () => setSplitWriteRate("markup", 5));
  const page = await openPage(context);
  await page.goto(`${url}/console`);
  await page.selectOption("#table", "markup");
  for (const selector of ["#hot-keys", "#tree"]) {
    await waitUntil(`the display of the key in ${selector}`, async () => {
      const item = { pk: { S: hashKey }, sk: { S: sortKey } };
      await callOperation(url, "PutItem", { TableName: "markup", Item: item });
      const keys = await page.locator(`${selector} .key`).allTextContents();
      return keys.includes(hashKey) && (selector === "#tree" || keys.includes(sortKey));
    });
  }
  assert.equal(await page.locator("main img, main script").count(), 0);
  assert.equal(await page.title(), "CoppiceDB console");
});

test("test_dead_node_is_shown_and_stale_data_is_marked", async (context) => {
  const page = await openPage(context);
  await page.goto(`${nodes[1].api_url}/console`);
  await waitForText(page, "#health", "Healthy");
  process.kill(nodes[2].pid, "SIGKILL");
  await waitForText(page, "#nodes tr", `down ${new URL(nodes[2].api_url).host}`);
  await waitForText(page, "#health", "under-replicated");
  await saveScreenshots(page, "dead-node");
  process.kill(nodes[1].pid, "SIGKILL");
  await waitForText(page, "#error", "did not answer");
  await waitForText(page, "#health", "Not current");
});
