// Polls the admin API and handles the operator's input.
//
// Invariant: one refresh runs at a time. The delay between refreshes grows with the cluster, since
// each request makes the node ask every node or group.
/** @import { ClusterStatus } from "./types.js" */

import { renderActivity, renderSplits } from "./activity.js";
import { AuthenticationError, callAdmin, hasAccessKey, setAccessKey } from "./api.js";
import { renderCluster, renderNodes } from "./cluster.js";
import { createElement, createNote, getControl, getElement, renderInto } from "./dom.js";
import { formatInteger, formatTime } from "./format.js";
import { BUCKET_COUNT, HeatMap } from "./heat_map.js";
import { addHistory, getHistoryCursor, renderHistory, updateChartTooltip } from "./history.js";
import { HOT_KEY_COUNT, renderHotKeys } from "./hot_keys.js";
import { markCurrent, markStale, showError, startProbes } from "./staleness.js";
import { renderTree } from "./tree.js";

const MIN_INTERVAL_MS = 1_000;
const INTERVAL_MS_PER_NODE = 20;
const INTERVAL_MS_PER_LEAF = 0.15;
const HIDDEN_INTERVAL_FACTOR = 15;
const MAX_TABLE_OPTION_COUNT = 100;
const PAUSE_MESSAGE = "The page is paused.";

const heatMap = new HeatMap();
/** @type {ClusterStatus | undefined} */
let status;
/** @type {string | undefined} */
let selectedTable;
/** The first table that was seen to be the busiest. @type {string | undefined} */
let defaultTable;
/** @type {Set<string>} */
let expandedIds = new Set();
let treeRequestCount = 0;
let isPaused = false;
let isRefreshing = false;
let isRefreshRequested = false;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let refreshTimer;
/** Ends the probes of the node, which go on during a wait that a slow refresh has lengthened. */
let stopProbes = () => {};

function computeInterval() {
  const scaledMs = status
    ? Math.max(status.nodes.length * INTERVAL_MS_PER_NODE, status.leaf_count * INTERVAL_MS_PER_LEAF)
    : 0;
  return Math.max(MIN_INTERVAL_MS, scaledMs) * (document.hidden ? HIDDEN_INTERVAL_FACTOR : 1);
}

/** @param {string} linkedTable The table that the URL names, or an empty string. */
function createMissingTableNote(linkedTable) {
  if (linkedTable) return createNote(`There is no such table: ${linkedTable}`);
  return createNote("The cluster has no table yet.");
}

/**
 * Selects the table that the URL fragment names, or without a fragment the busiest one, or else the first.
 * @param {string[]} tables
 */
function selectTable(tables) {
  const linkedTable = location.hash.slice(1);
  const candidates = linkedTable ? [linkedTable] : [defaultTable, selectedTable, tables.at(0)];
  const table = candidates.find((name) => name !== undefined && tables.includes(name));
  getElement("first-steps").hidden = tables.length > 0;
  if (table !== selectedTable || table === undefined) {
    selectedTable = table;
    expandedIds = new Set();
    heatMap.clearSamples();
    renderInto("tree-totals");
    for (const id of ["tree", "hot-keys", "splits"])
      renderInto(id, table ? createNote("Loading…") : createMissingTableNote(linkedTable));
  }
  const filter = getControl("table-filter");
  filter.hidden = tables.length <= MAX_TABLE_OPTION_COUNT;
  const text = filter.hidden ? "" : filter.value.trim().toLowerCase();
  const matches = tables.filter((name) => name.toLowerCase().includes(text)).slice(0, MAX_TABLE_OPTION_COUNT);
  if (table && !matches.includes(table)) matches.unshift(table);
  renderInto("table", ...matches.map((name) => createElement("option", {}, name)));
  if (getControl("table").value !== table) getControl("table").value = table ?? "";
}

async function refreshTree() {
  const [table, requestNumber] = [selectedTable, ++treeRequestCount];
  if (!table) return;
  const outline = await callAdmin("tree_outline", { table, expanded_ids: [...expandedIds] });
  if (table !== selectedTable || requestNumber !== treeRequestCount) return;
  expandedIds = new Set(outline.rows.filter((row) => expandedIds.has(row.id)).map((row) => row.id));
  renderTree(outline);
}

/** @param {string} table */
async function refreshTable(table) {
  const [summary, hotKeys] = await Promise.all([
    callAdmin("tree_summary", { table, bucket_count: BUCKET_COUNT }),
    callAdmin("hot_keys", { table, limit: HOT_KEY_COUNT }),
  ]);
  if (table !== selectedTable) return;
  heatMap.addSample(summary, computeInterval());
  renderSplits(heatMap.samples);
  renderHotKeys(hotKeys);
}

/** @param {"dashboard" | "sign-in"} view */
function showView(view) {
  for (const id of ["dashboard", "health", "refresh-state", "pause"]) getElement(id).hidden = view !== "dashboard";
  getElement("sign-in").hidden = view !== "sign-in";
  getElement("sign-out").hidden = !hasAccessKey();
}

/** @param {unknown} error */
function handleError(error) {
  if (error instanceof AuthenticationError) {
    showError(hasAccessKey() ? `The node refused the access key: ${error.message}` : "");
    setAccessKey(undefined);
    showView("sign-in");
  } else {
    markStale(error instanceof Error ? error.message : String(error), status);
  }
}

/** Refreshes every view now, or as soon as the refresh in progress ends, and schedules the next refresh. */
async function refreshViews() {
  isRefreshRequested = isRefreshing;
  if (isRefreshing) return;
  isRefreshing = true;
  clearTimeout(refreshTimer);
  const startTimeMs = performance.now();
  stopProbes();
  let wasSilent = false;
  stopProbes = startProbes((message) => {
    wasSilent = true;
    markStale(message, status);
  });
  // The time for which the node was silent says nothing about the cost of a refresh.
  const measureDuration = () => (wasSilent ? 0 : performance.now() - startTimeMs);
  try {
    status = await callAdmin("status");
    showView("dashboard");
    renderCluster(status);
    selectTable(status.tables);
    // Each of these waits for the timeout of a group that is down, so they run concurrently.
    const [activity] = await Promise.all([
      callAdmin("activity"),
      selectedTable && refreshTable(selectedTable),
      refreshTree(),
      callAdmin("history", { since_unix_seconds: getHistoryCursor() }).then(addHistory),
    ]);
    renderActivity(activity, status);
    const busiestTable = activity.busiest_table;
    renderInto("cluster-busiest-table", busiestTable ? `Busiest table of the cluster: ${busiestTable}` : "");
    if (!status.tables.includes(defaultTable ?? "") && status.tables.includes(activity.busiest_table ?? "")) {
      defaultTable = activity.busiest_table;
      isRefreshRequested = true;
    }
    if (isPaused) markStale(PAUSE_MESSAGE, status);
    else markCurrent();
    const intervalMs = Math.max(computeInterval(), measureDuration());
    renderInto("refresh-state", `Updated ${formatTime(Date.now())} · every ${formatInteger(intervalMs / 1000)} s`);
  } catch (error) {
    handleError(error);
  }
  const durationMs = measureDuration();
  if (durationMs <= computeInterval() || isPaused || !getElement("sign-in").hidden) stopProbes();
  isRefreshing = false;
  if (isRefreshRequested) {
    refreshViews();
  } else if (!isPaused && getElement("sign-in").hidden) {
    // A cluster that answers slowly gets at least as much time without requests.
    refreshTimer = setTimeout(refreshViews, Math.max(computeInterval(), durationMs));
  }
}

for (const element of document.querySelectorAll(".endpoint")) element.textContent = location.origin;
getElement("insecure-warning").hidden = isSecureContext;
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const secretInput = getControl("secret-access-key");
  setAccessKey({ id: getControl("access-key-id").value.trim(), secret: secretInput.value.trim() });
  secretInput.value = "";
  refreshViews();
});
getElement("sign-out").addEventListener("click", () => location.reload());
getElement("pause").addEventListener("click", () => {
  isPaused = !isPaused;
  renderInto("pause", isPaused ? "Resume" : "Pause");
  clearTimeout(refreshTimer);
  stopProbes();
  if (isPaused) markStale(PAUSE_MESSAGE, status);
  else refreshViews();
});
getElement("tree").addEventListener("click", (event) => {
  const id = /** @type {Element} */ (event.target).closest("button")?.dataset.id;
  if (id === undefined) return;
  if (!expandedIds.delete(id)) expandedIds.add(id);
  refreshTree().catch(handleError);
});
getElement("collapse").addEventListener("click", () => {
  expandedIds.clear();
  refreshTree().catch(handleError);
});
getElement("history").addEventListener("pointermove", updateChartTooltip);
for (const id of ["history-period", "history-all-rows"]) getElement(id).addEventListener("change", renderHistory);
getElement("node-filter").addEventListener("input", () => status && renderNodes(status));
getElement("table-filter").addEventListener("input", () => status && selectTable(status.tables));
getElement("table").addEventListener("change", () => (location.hash = getControl("table").value));
addEventListener("hashchange", refreshViews);
document.addEventListener("visibilitychange", () => {
  if (!document.hidden && !isPaused && getElement("sign-in").hidden) refreshViews();
});
refreshViews();
