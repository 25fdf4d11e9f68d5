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
