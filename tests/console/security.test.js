// Access keys, and pages of other origins.

import assert from "node:assert/strict";
import { createHash, createHmac, randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { computeHmac, computeSha256 } from "../../crates/coppicedb/console/sha256.js";
import { REMOTE_HOST, buildTableDefinition, callOperation, openPage, saveScreenshots } from "./harness.js";
import { startCluster, waitForText } from "./harness.js";

test("test_sha256_and_hmac_match_openssl_at_every_padding_length", () => {
  for (let length = 0; length < 300; length++) {
    const [key, message] = [randomBytes(length), randomBytes(length)];
    assert.deepEqual(Buffer.from(computeSha256(message)), createHash("sha256").update(message).digest());
    assert.deepEqual(Buffer.from(computeHmac(key, message)), createHmac("sha256", key).update(message).digest());
  }
});

test("test_sign_in_works_without_webcrypto_and_keeps_secret_in_memory", async (context) => {
  const accessKey = { id: "CONSOLETESTS", secret: "dummy/secret+for=tests" };
  const { url, stopCluster } = await startCluster(1, accessKey);
  context.after(stopCluster);
  const page = await openPage(context);
  /** @type {string[]} */
  const requests = [];
  page.on("request", (request) =>
    requests.push(JSON.stringify([request.url(), request.headers(), request.postData()])),
  );
  await page.goto(`${url.replace("127.0.0.1", REMOTE_HOST)}/console`);
  assert.equal(await page.evaluate(() => typeof crypto.subtle), "undefined");
  await waitForText(page, "#insecure-warning", "plain HTTP");
  await saveScreenshots(page, "sign-in");

  /** @param {string} secret */
  const submitKey = async (secret) => {
    await page.fill("#access-key-id", accessKey.id);
    await page.fill("#secret-access-key", secret);
    await page.click("#sign-in button");
  };
  await submitKey("wrong");
  await waitForText(page, "#error", "signature does not match");
  assert.ok(await page.locator("#dashboard").isHidden());
  await submitKey(accessKey.secret);
  await waitForText(page, "#nodes", new URL(url).host);

  assert.ok(!requests.some((request) => request.includes(accessKey.secret)));
  assert.equal(await page.inputValue("#secret-access-key"), "");
  assert.deepEqual(await page.evaluate(() => [localStorage.length, sessionStorage.length, document.cookie]), [
    0,
    0,
    "",
  ]);
  await page.click("#sign-out");
  await page.locator("#sign-in").waitFor();
});

test("test_other_origin_cannot_drive_loopback_cluster", async (context) => {
  const { url, stopCluster } = await startCluster(1);
  context.after(stopCluster);
  await callOperation(url, "CreateTable", buildTableDefinition("inventory"));
  const server = createServer((_, response) => response.end("another origin")).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const page = await openPage(context);
  const otherUrl = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  await page.goto(otherUrl);

  // A browser sends a text/plain POST without a preflight request, so only the node can refuse it.
  const adminUrl = `${url}/admin/set_limits`;
  const body = JSON.stringify({ table: "inventory", write_rate: 1 });
  const [response] = await Promise.all([
    page.waitForResponse(adminUrl),
    page.evaluate(([target, body]) => fetch(target, { method: "POST", mode: "no-cors", body }), [adminUrl, body]),
  ]);
  assert.ok(response.status() >= 400, `status=${response.status()}`);
  assert.equal((await fetch(adminUrl, { method: "POST", body })).status, 200);

  const deletion = page.evaluate((target) => {
    const headers = { "x-amz-target": "DynamoDB_20120810.DeleteTable" };
    return fetch(target, { method: "POST", headers, body: '{"TableName": "inventory"}' });
  }, url);
  await assert.rejects(deletion, /Failed to fetch/);
  assert.deepEqual((await callOperation(url, "ListTables", {})).TableNames, ["inventory"]);

  // DNS rebinding makes the request same-origin, but leaves a foreign Host header.
  const reboundUrl = `${url.replace("127.0.0.1", REMOTE_HOST)}/console`;
  const [reboundResponse] = await Promise.all([
    page.waitForResponse(reboundUrl),
    assert.rejects(page.goto(reboundUrl)),
  ]);
  assert.equal(reboundResponse.status(), response.status());
  const policy = (await fetch(`${url}/console`)).headers.get("content-security-policy");
  assert.match(policy ?? "", /default-src 'none'.*frame-ancestors 'none'/);
});
