// The console while a backup to a directory fails, hangs and is stopped.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readdirSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { openPage, saveScreenshots, startCluster, waitForText } from "./harness.js";

const UTC_TIME = /\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ/.source;

/**
 * Starts a cluster with a backup, and opens its console once a time is restorable.
 * @param {import("node:test").TestContext} context
 */
async function startBackup(context) {
  const directory = mkdtempSync(join(tmpdir(), "coppice-console-backup-"));
  const destination = join(directory, "volume", "backup");
  mkdirSync(destination, { recursive: true });
  const cluster = await startCluster(1);
  context.after(() => cluster.stopCluster().then(() => rmSync(directory, { recursive: true })));
  const runCommand = (/** @type {string[]} */ ...commandArguments) =>
    execFileSync(process.env.COPPICE_BINARY ?? "", ["backup", ...commandArguments, `--endpoint=${cluster.url}`]);
  runCommand("start", `--destination=file://${destination}`);
  const page = await openPage(context);
  await page.goto(`${cluster.url}/console`);
  await waitForText(page, "#totals", new RegExp(`Restorable to${UTC_TIME}`));
  await waitForText(page, "#health", "Healthy");
  return { page, directory, destination, runCommand };
}

test("test_failing_and_stopped_backups_are_shown", async (context) => {
  const { page, directory, runCommand } = await startBackup(context);
  renameSync(join(directory, "volume"), join(directory, "detached"));
  writeFileSync(join(directory, "volume"), "");
  await waitForText(page, "#health", "Backup failing");
  await waitForText(page, "#alerts", /The backup is not advancing: \w/);
  await saveScreenshots(page, "failing-backup");

  runCommand("stop");
  await waitForText(page, "#totals", new RegExp(`Backup stopped, restorable to${UTC_TIME}`));
  await waitForText(page, "#health", "Backup stopped");
});

test("test_hung_backup_is_shown", async (context) => {
  const { page, directory, destination } = await startBackup(context);
  // A node reads the marker of its backup before it writes, and the open of a FIFO blocks.
  const markerNames = readdirSync(join(destination, "backups"));
  assert.equal(markerNames.length, 1);
  execFileSync("mkfifo", [join(directory, "fifo")]);
  renameSync(join(directory, "fifo"), join(destination, "backups", markerNames[0]));
  await waitForText(page, "#health", "Backup failing");
});
