// Migrations, splits and in-doubt transactions.
//
// A split is one log entry and is never seen in progress, so splits and merges are derived from successive leaf counts.
/** @import { Activity, ClusterStatus } from "./types.js" */
/** @import { Sample } from "./heat_map.js" */

import { formatNodeName } from "./cluster.js";
import { createBadge, createNote, createPartialAnswerNote, createTable, renderInto } from "./dom.js";
import { formatCount, formatInteger, formatList, formatSize, formatTime } from "./format.js";

const MAX_ROW_COUNT = 8;
const MAX_CHANGE_COUNT = 4;

/** @param {Activity} activity @param {ClusterStatus} status */
export function renderActivity(activity, status) {
  const { migrations, in_doubt_transactions: transactions } = activity;
  const migrationTable = createTable(["Migrating leaf", "Groups", "Size"], migrations, MAX_ROW_COUNT, (migration) => [
    `${migration.table} #${migration.partition_id}`,
    `${migration.source} → ${migration.destination}`,
    formatSize(migration.size_bytes),
  ]);
  renderInto("migrations", migrations.length > 0 ? migrationTable : createNote("No migration is in progress."));
  const transactionTable = createTable(
    ["Attempt", "Coordinator", "Groups", "Age"],
    transactions,
    MAX_ROW_COUNT,
    (transaction) => [
      transaction.attempt,
      formatNodeName(status, transaction.coordinator),
      formatList(transaction.group_ids, 3),
      `${(transaction.age_ms / 1000).toFixed(1)} s`,
    ],
  );
  const content =
    transactions.length > 0 ? transactionTable : createNote("No transaction has held an intent for over a second.");
  renderInto("transactions", content, createPartialAnswerNote(activity));
}

/**
 * Lists the latest changes of the selected table's leaf count.
 * @param {Sample[]} samples
 */
export function renderSplits(samples) {
  const complete = samples.filter((sample) => sample.isComplete);
  const changes = complete
    .slice(1)
    .map((sample, index) => ({ sample, difference: sample.leafCount - complete[index].leafCount }))
    .filter(({ difference }) => difference !== 0)
    .slice(-MAX_CHANGE_COUNT)
    .reverse();
  const table = createTable(["Net change", "Leaves", "Time"], changes, MAX_CHANGE_COUNT, ({ sample, difference }) => [
    [
      difference > 0 ? createBadge("hot", "split") : createBadge("info", "merge"),
      ` ${difference > 0 ? "+" : "−"}${formatCount(Math.abs(difference), "leaf", "leaves")}`,
    ],
    formatInteger(sample.leafCount),
    formatTime(sample.endTimeMs),
  ]);
  renderInto("splits", changes.length > 0 ? table : createNote("This table's leaf count has not changed while shown."));
}
