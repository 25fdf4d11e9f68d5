// The views of the cluster status: health, totals, nodes, groups and indexes. Lists are bounded, and long ones show
// their problems first.
/** @import { ClusterStatus, GroupHealth, NodeStatus } from "./types.js" */
/** @import { Tone } from "./dom.js" */

import { listBackupCards, listBackupProblems } from "./backup.js";
import { createBadge, createElement, createNote, createRateBar, createTable, getControl, renderInto } from "./dom.js";
import { formatCount, formatInteger, formatList, formatSize } from "./format.js";

const MAX_NODE_ROW_COUNT = 10;
const MAX_GROUP_ROW_COUNT = 5;
const MAX_INDEX_ROW_COUNT = 8;
const MAX_ALERT_COUNT = 3;
const MAX_NORMAL_LAG_MS = 1000;

/** The worst is first. @type {Record<GroupHealth, Tone>} */
const GROUP_TONES = {
  unavailable: "critical",
  under_replicated: "warning",
  colocated: "warning",
  moving: "info",
  healthy: "good",
};
/** A group with a quorum of answering nodes elects a leader within this time. */
const MAX_ELECTION_MS = 5_000;
/** When each group was first seen to be unavailable. @type {Map<number, number>} */
let unavailableSinceMs = new Map();
const GROUP_HEALTH_ORDER = /** @type {GroupHealth[]} */ (Object.keys(GROUP_TONES));

/** @param {NodeStatus} node */
const getAddress = (node) => node.api_url.replace(/^https?:\/\//, "");
/** @param {GroupHealth} health */
const formatGroupHealth = (health) => health.replace("_", "-");

/** @param {ClusterStatus} status @param {number} nodeId */
export function formatNodeName(status, nodeId) {
  const node = status.nodes.find(({ id }) => id === nodeId);
  return node ? getAddress(node) : `node ${nodeId}`;
}

/**
 * Returns the number of groups whose requests fail. A status that began before an election ended also lists that group
 * as unavailable, although its requests only wait.
 * @param {ClusterStatus} status
 */
function countFailingGroups(status) {
  const groups = status.groups.filter((group) => group.health === "unavailable");
  const nowMs = performance.now();
  unavailableSinceMs = new Map(groups.map(({ id }) => [id, unavailableSinceMs.get(id) ?? nowMs]));
  const upIds = new Set(status.nodes.filter((node) => node.up).map((node) => node.id));
  return groups.filter(
    ({ id, members, waiting_for: awaitedIds }) =>
      2 * members.filter((nodeId) => upIds.has(nodeId)).length <= members.length ||
      awaitedIds.length > 0 ||
      nowMs - (unavailableSinceMs.get(id) ?? nowMs) > MAX_ELECTION_MS,
  ).length;
}

/** @param {ClusterStatus} status @param {number} unavailableCount @returns {[Tone, string]} */
function describeHealth(status, unavailableCount) {
  const downCount = status.nodes.filter((node) => !node.up && !node.is_gateway_only && node.state !== "removed").length;
  const { under_replicated_group_count: underReplicatedCount, backup } = status;
  if (unavailableCount > 0) return ["critical", `${formatCount(unavailableCount, "group")} unavailable`];
  if (underReplicatedCount > 0) return ["warning", `${formatCount(underReplicatedCount, "group")} under-replicated`];
  if (downCount > 0) return ["warning", `${formatCount(downCount, "node")} down`];
  if (listBackupProblems(status.backup).length > 0) return ["warning", "Backup failing"];
  if (backup?.destination && !backup.is_running) return ["warning", "Backup stopped"];
  const degradedCount = status.nodes.filter((node) => node.degradation).length;
  if (degradedCount > 0) return ["warning", `${formatCount(degradedCount, "node")} degraded`];
  const lists = [status.warnings, status.blocked_moves, status.history_conflicts, status.conflicting_clusters];
  const warningCount = lists.reduce((count, list = []) => count + list.length, 0);
  return warningCount > 0 ? ["warning", formatCount(warningCount, "warning")] : ["good", "Healthy"];
}

/** @param {ClusterStatus} status @param {number} failingGroupCount */
function renderAlerts(status, failingGroupCount) {
  /** @type {Map<number, number[]>} */
  const waitingGroupsByNode = new Map();
  for (const group of status.groups) {
    for (const nodeId of group.waiting_for) {
      waitingGroupsByNode.set(nodeId, [...(waitingGroupsByNode.get(nodeId) ?? []), group.id]);
    }
  }
  const alerts = [...waitingGroupsByNode]
    .slice(0, MAX_ALERT_COUNT)
    .map(([nodeId, groupIds]) => [
      createElement("strong", {}, `A rejoin waits for ${formatNodeName(status, nodeId)}`),
      ` in ${groupIds.length === 1 ? "group" : "groups"} ${formatList(groupIds)}. `,
      "Start that node or, if it is permanently lost, run ",
      createElement("code", {}, `coppice admin remove-node ${nodeId}`),
    ]);
  if (waitingGroupsByNode.size > alerts.length) {
    alerts.push([`Rejoins wait for ${formatCount(waitingGroupsByNode.size, "node")} in total. See coppice status.`]);
  }
  if (failingGroupCount > 0) {
    const groups = formatCount(failingGroupCount, "group");
    alerts.push([
      createElement("strong", {}, `Requests fail for the keys of ${groups}.`),
      " Start the nodes that are down, with their data. If it is lost, see coppice status.",
    ]);
  }
  for (const address of status.conflicting_clusters ?? []) {
    alerts.push([`coppice init ran twice, so the node at ${address} is in another cluster. See coppice status.`]);
  }
  for (const { message } of (status.history_conflicts ?? []).slice(0, MAX_ALERT_COUNT)) alerts.push([message]);
  for (const { message } of (status.blocked_moves ?? []).slice(0, MAX_ALERT_COUNT)) alerts.push([message]);
  for (const problem of listBackupProblems(status.backup)) alerts.push([problem]);
  if (!status.is_controller_available && failingGroupCount > 0) {
    alerts.push(["The controller is unavailable, so tables cannot be created and replicas are not repaired."]);
  }
  const banners = alerts.map((content) => createElement("p", { class: "alert critical" }, ...content));
  for (const warning of (status.warnings ?? []).slice(0, MAX_ALERT_COUNT)) {
    banners.push(createElement("p", { class: "alert warning" }, warning));
  }
  const downNodes = status.nodes.filter((node) => !node.up && !node.is_gateway_only && node.state !== "removed");
  if (downNodes.length > 0 && failingGroupCount === 0) {
    const text = `No answer from ${formatList(downNodes.map(getAddress))}. `;
    const details = " Every group has a majority of its replicas, and serves. Stop no further node.";
    const verdict = createElement("strong", {}, "The data is safe.");
    banners.push(createElement("p", { class: "alert warning" }, text, verdict, details));
  }
  renderInto("alerts", ...banners);
}

/** @param {ClusterStatus} status */
function renderTotals(status) {
  const upCount = status.nodes.filter((node) => node.up).length;
  const inDoubtCount = status.in_doubt_transaction_count;
  const groupTotals = [
    ["Writes/s", formatInteger(status.write_rate)],
    ["Reads/s", formatInteger(status.read_rate)],
    ["Data", formatSize(status.size_bytes)],
    ["Leaves", formatInteger(status.leaf_count)],
    ["Migrations", formatInteger(status.migration_count), status.migration_count > 0 ? "info" : ""],
    ["In doubt", formatInteger(inDoubtCount), inDoubtCount > 0 ? "warning" : ""],
  ];
  const isComplete = status.unavailable_group_count === 0;
  const totals = [
    [
      "Nodes up",
      `${formatInteger(upCount)} / ${formatInteger(status.nodes.length)}`,
      upCount < status.nodes.length ? "critical" : "",
    ],
    ...(isComplete ? groupTotals : groupTotals.map(([label, value]) => [`${label} (incomplete)`, value, "warning"])),
    ...listBackupCards(status.backup),
  ];
  const cards = totals.map(([label, value, tone = ""]) => {
    const content = [createElement("span", { class: "muted" }, label), createElement("strong", { class: tone }, value)];
    return createElement("div", { class: "card" }, ...content);
  });
  renderInto("totals", ...cards);
}

/** @param {NodeStatus} node @returns {[Tone, string]} */
function describeNodeState(node) {
  if (node.state === "removed") return ["neutral", "removed"];
  if (node.is_gateway_only) return node.up ? ["good", "gateway"] : ["neutral", "gateway, down"];
  if (!node.up) return ["critical", "down"];
  if (node.state === "draining") return ["info", node.replica_count > 0 ? "draining" : "drained"];
  return node.degradation ? ["warning", `slow ${node.degradation}`] : ["good", "up"];
}

/** @param {ClusterStatus} status */
export function renderNodes(status) {
  const filter = getControl("node-filter");
  filter.hidden = status.nodes.length <= MAX_NODE_ROW_COUNT;
  const text = filter.hidden ? "" : filter.value.trim().toLowerCase();
  const nodes = status.nodes.filter((node) => `${node.api_url} ${node.id} ${node.zone}`.toLowerCase().includes(text));
  /** @param {NodeStatus} node */
  const isNormal = (node) => Number(describeNodeState(node)[0] === "good");
  if (!filter.hidden)
    nodes.sort((left, right) => isNormal(left) - isNormal(right) || right.write_rate - left.write_rate);
  const maxRate = Math.max(...status.nodes.map((node) => node.write_rate));
  const headings = ["Node", "Leads", "Replicas", "Disk used", "Writes/s"];
  const table = createTable(headings, nodes, MAX_NODE_ROW_COUNT, (node) => [
    [
      createBadge(...describeNodeState(node)),
      createElement("span", { title: `${node.api_url}, node ${node.id}, zone ${node.zone}` }, ` ${getAddress(node)}`),
    ],
    formatInteger(node.leader_count),
    formatInteger(node.replica_count),
    node.disk_capacity_bytes > 0
      ? `${formatInteger(100 * (1 - node.disk_free_bytes / node.disk_capacity_bytes))}%`
      : "–",
    createRateBar(node.write_rate, maxRate),
  ]);
  renderInto("nodes", table);
}

/** @param {ClusterStatus} status */
function renderGroups(status) {
  const classes = GROUP_HEALTH_ORDER.map((health) => status.groups.filter((group) => group.health === health)).filter(
    (groups) => groups.length > 0,
  );
  const segments = classes.map((groups) =>
    createElement("span", { class: GROUP_TONES[groups[0].health], style: `flex: ${groups.length}` }),
  );
  const counts = classes.map((groups) => `${formatInteger(groups.length)} ${formatGroupHealth(groups[0].health)}`);
  const abnormalGroups = classes.flat().filter((group) => group.health !== "healthy");
  const table = createTable(["Group", "Replicas", "Missing"], abnormalGroups, MAX_GROUP_ROW_COUNT, (group) => {
    // Only a leader can say which replicas are healthy.
    const liveIds =
      group.healthy_members.length > 0
        ? group.healthy_members
        : group.members.filter((nodeId) => status.nodes.some((node) => node.id === nodeId && node.up));
    const missingIds = group.members.filter((nodeId) => !liveIds.includes(nodeId));
    return [
      [createBadge(GROUP_TONES[group.health], formatGroupHealth(group.health)), ` ${group.id || "controller"}`],
      `${liveIds.length} / ${group.members.length}`,
      missingIds.length > 0 ? missingIds.map((id) => createElement("div", {}, formatNodeName(status, id))) : "–",
    ];
  });
  const bar = createElement("div", { class: "bar" }, ...segments);
  renderInto("groups", bar, createNote(`Replica groups: ${counts.join(", ")}`), abnormalGroups.length > 0 ? table : "");
}

/** @param {import("./types.js").IndexStatus} index @returns {[Tone, string]} */
function describeIndexState({ backfill_progress: progress, lag_ms: lagMs }) {
  if (progress !== null) return ["info", `backfilling, ${Math.floor(100 * progress)}%`];
  return lagMs > MAX_NORMAL_LAG_MS ? ["warning", "behind"] : ["good", "active"];
}

/** @param {ClusterStatus} status */
function renderIndexes({ indexes = [], unavailable_group_count: unavailableCount }) {
  getControl("index-card").hidden = indexes.length === 0;
  const isNormal = (/** @type {typeof indexes[0]} */ index) => Number(describeIndexState(index)[0] === "good");
  const rows = [...indexes].sort((left, right) => isNormal(left) - isNormal(right));
  const table = createTable(["Index", "Lag", "Backlog"], rows, MAX_INDEX_ROW_COUNT, (index) => [
    [
      unavailableCount > 0 ? createBadge("warning", "unknown") : createBadge(...describeIndexState(index)),
      ` ${index.table} / ${index.name}`,
    ],
    unavailableCount > 0 ? "–" : `${formatInteger(index.lag_ms)} ms`,
    unavailableCount > 0 ? "–" : formatSize(index.backlog_bytes),
  ]);
  renderInto("indexes", table);
}

/** @param {ClusterStatus} status */
export function renderCluster(status) {
  const failingGroupCount = countFailingGroups(status);
  renderInto("health", createBadge(...describeHealth(status, failingGroupCount)));
  renderAlerts(status, failingGroupCount);
  renderTotals(status);
  renderNodes(status);
  renderGroups(status);
  renderIndexes(status);
}
