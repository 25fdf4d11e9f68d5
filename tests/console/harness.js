// Temporary clusters on loopback, and a browser that can reach nothing else.
/** @import { Page } from "playwright-core" */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

const { COPPICE_BINARY = "", CHROMIUM, SCREENSHOT_DIRECTORY } = process.env;
assert.ok(COPPICE_BINARY && CHROMIUM, "COPPICE_BINARY and CHROMIUM must be set; use tests/console/run");

const TIMEOUT_MS = 120_000;
/** Suites run concurrently, so each has its own ports; see docs/internals/testing.md. */
const [FIRST_PORT, END_PORT] = [9150, 9250];
const MAX_START_ATTEMPT_COUNT = 5;
/** No port is used twice, because the nodes of clusters whose ports overlap join each other. */
let nextPort = randomInt(FIRST_PORT, END_PORT);
/** The browser resolves it to 127.0.0.1, but does not treat its pages as secure contexts. */
export const REMOTE_HOST = "console.test";

/** @param {string} description @param {() => unknown} condition */
export async function waitUntil(description, condition) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await condition())) {
    assert.ok(Date.now() < deadline, `${description} did not happen within timeout_ms=${TIMEOUT_MS}`);
    await setTimeout(50);
  }
}

/**
 * Runs `coppice` until `stopProcess` is called.
 * @param {string[]} commandArguments
 */
export function startProcess(commandArguments) {
  const child = spawn(COPPICE_BINARY, commandArguments, { env: {}, stdio: ["ignore", "ignore", "inherit"] });
  const exit = once(child, "exit");
  return { child, stopProcess: () => (child.kill(), exit) };
}

/** @param {number} nodeCount @param {{ id: string, secret: string }} [accessKey] */
export async function startCluster(nodeCount, accessKey) {
  // A start fails if one of its ports is taken.
  for (let attempt = 0; attempt < MAX_START_ATTEMPT_COUNT; attempt++) {
    const directory = mkdtempSync(join(tmpdir(), "coppice-console-"));
    const options = [`--data-dir=${directory}/data`, `--runtime-dir=${directory}/runtime`, `--nodes=${nodeCount}`];
    options.push(`--port=${nextPort}`, "--threads=1", "--memory=256MB");
    nextPort += nodeCount;
    if (accessKey) {
      const content = `[default]\naws_access_key_id = ${accessKey.id}\naws_secret_access_key = ${accessKey.secret}\n`;
      writeFileSync(join(directory, "credentials"), content);
      options.push(`--credentials-file=${directory}/credentials`);
    }
    const { child, stopProcess } = startProcess(["cluster", ...options]);
    const stopCluster = () => stopProcess().then(() => rmSync(directory, { recursive: true }));
    const manifestPath = join(directory, "data", "cluster.json");
    await waitUntil("the start of the cluster", () => existsSync(manifestPath) || child.exitCode !== null);
    if (child.exitCode === null) {
      /** @type {{ api_url: string, pid: number }[]} */
      const nodes = JSON.parse(readFileSync(manifestPath, "utf8")).nodes;
      return { nodes, url: nodes[0].api_url, stopCluster };
    }
    await stopCluster();
  }
  throw new Error(`no cluster started in attempt_count=${MAX_START_ATTEMPT_COUNT}`);
}

/**
 * Sends an unsigned DynamoDB request.
 * @param {string} url @param {string} operation @param {object} parameters
 */
export async function callOperation(url, operation, parameters) {
  const headers = { "x-amz-target": `DynamoDB_20120810.${operation}`, "content-type": "application/x-amz-json-1.0" };
  const response = await fetch(url, { method: "POST", headers, body: JSON.stringify(parameters) });
  const body = await response.text();
  assert.ok(response.ok, body);
  return JSON.parse(body);
}

/**
 * Returns the parameters of CreateTable for string keys `pk` and `sk`.
 * @param {string} tableName
 */
export function buildTableDefinition(tableName) {
  return {
    TableName: tableName,
    BillingMode: "PAY_PER_REQUEST",
    KeySchema: [
      { AttributeName: "pk", KeyType: "HASH" },
      { AttributeName: "sk", KeyType: "RANGE" },
    ],
    AttributeDefinitions: ["pk", "sk"].map((name) => ({ AttributeName: name, AttributeType: "S" })),
  };
}

/**
 * Opens a page for the duration of a test, which fails if a script throws or violates the Content-Security-Policy.
 * @param {import("node:test").TestContext} context
 */
export async function openPage(context) {
  const resolverRules = `MAP ${REMOTE_HOST} 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1`;
  const args = ["--disable-gpu", "--disable-quic", "--no-proxy-server", `--host-resolver-rules=${resolverRules}`];
  const browser = await chromium.launch({ executablePath: CHROMIUM, args });
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => /Content.Security.Policy/.test(message.text()) && errors.push(message.text()));
  context.after(() => browser.close().then(() => assert.deepEqual(errors, [])));
  return page;
}

/** @param {Page} page @param {string} selector @param {string | RegExp} text */
export function waitForText(page, selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/**
 * Saves the page in both color schemes, if SCREENSHOT_DIRECTORY is set.
 * @param {Page} page @param {string} name
 */
export async function saveScreenshots(page, name) {
  if (!SCREENSHOT_DIRECTORY) return;
  for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
    await page.emulateMedia({ colorScheme });
    await page.screenshot({ path: join(SCREENSHOT_DIRECTORY, `${name}-${colorScheme}.png`), fullPage: true });
  }
}
