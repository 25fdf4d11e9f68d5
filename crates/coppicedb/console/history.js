// The latency and load of the requests that this node has received, by minute, and the cluster's events.
/** @import { HistoryResponse, HistorySample, RequestSummary } from "./types.js" */

import { createElement, createNote, createTable, getControl, renderInto } from "./dom.js";
import { formatInteger, formatTime } from "./format.js";

const SAMPLE_SECONDS = 60;
const DAY_SECONDS = 86_400;
const MAX_COLUMN_COUNT = 120;
const BUSIEST_ROW_COUNT = 8;
const SLOWEST_ROW_COUNT = 3;
const MAX_EVENT_COUNT = 10;

/** @type {HistoryResponse} */
let history = { unix_seconds: 0, samples: [], events: [] };

/** @param {number} timeMs */
const formatLatency = (timeMs) => `${timeMs < 10 ? timeMs.toFixed(1) : formatInteger(timeMs)} ms`;
/** @param {number} unixSeconds */
const formatMinute = (unixSeconds) => formatTime(unixSeconds * 1000).slice(0, 5);
const showsAllRows = () => /** @type {HTMLInputElement} */ (getControl("history-all-rows")).checked;

/** Returns the time from which the next request needs samples. */
export function getHistoryCursor() {
  return history.samples.at(-1)?.unix_seconds ?? 0;
}

/** @param {HistoryResponse} response */
export function addHistory(response) {
  const [firstTime, oldestTime] = [response.samples[0].unix_seconds, response.unix_seconds - DAY_SECONDS];
  const keptSamples = history.samples.filter(({ unix_seconds: time }) => oldestTime < time && time < firstTime);
  // The node no longer has the events from before its restart.
  const firstEventTime = response.events.at(0)?.unix_seconds ?? 0;
  const keptEvents = history.events.filter(({ unix_seconds: time }) => oldestTime < time && time < firstEventTime);
  const events = [...keptEvents, ...response.events];
  history = { ...response, samples: [...keptSamples, ...response.samples], events };
  renderHistory();
}

/**
 * Returns the sum of the counts, and the highest of each latency.
 * @param {RequestSummary[]} summaries @returns {RequestSummary}
 */
function combineSummaries(summaries) {
  const sumField = (/** @type {keyof RequestSummary} */ name) => summaries.reduce((sum, next) => sum + next[name], 0);
  return {
    request_count: sumField("request_count"),
    failure_count: sumField("failure_count"),
    p99_ms: summaries.reduce((maxMs, next) => Math.max(maxMs, next.p99_ms), 0),
    max_ms: summaries.reduce((maxMs, next) => Math.max(maxMs, next.max_ms), 0),
  };
}

/**
 * Returns one element with a bar for each of `values`. Its tooltip is the label of the bar under the pointer.
 * @param {string} tone @param {{ value: number, label: string }[]} values
 */
function createChart(tone, values) {
  const maxValue = Math.max(...values.map(({ value }) => value), Number.MIN_VALUE);
  const corners = values.flatMap(({ value }, index) =>
    [index, index + 1].map((edge) => `${(100 * edge) / values.length}% ${100 - (100 * value) / maxValue}%`),
  );
  const bars = createElement("span", { class: tone, style: `clip-path: polygon(0 100%, ${corners}, 100% 100%)` });
  return createElement("span", { class: "chart", "data-labels": values.map(({ label }) => label).join("\n") }, bars);
}

/** @param {PointerEvent} event */
export function updateChartTooltip(event) {
  const chart = /** @type {Element} */ (event.target).closest(".chart");
  if (!(chart instanceof HTMLElement)) return;
  const [labels, { left, width }] = [chart.dataset.labels?.split("\n") ?? [], chart.getBoundingClientRect()];
  chart.title = labels[Math.floor(((event.clientX - left) / width) * labels.length)] ?? "";
}

/**
 * Returns a table with a row for each operation or table.
 * @param {"operations" | "tables"} kind @param {{ period: string, samples: HistorySample[] }[]} columns
 */
function createSeriesTable(kind, columns) {
  const samples = columns.flatMap((column) => column.samples);
  const listSummaries = (/** @type {HistorySample[]} */ list, /** @type {string} */ name) =>
    list.filter((sample) => Object.hasOwn(sample[kind], name)).map((sample) => sample[kind][name]);
  const names = new Set(samples.flatMap((sample) => Object.keys(sample[kind])));
  const rows = [...names].map((name) => ({ name, total: combineSummaries(listSummaries(samples, name)) }));
  rows.sort((left, right) => right.total.request_count - left.total.request_count);
  const slowestRows = [...rows].sort((left, right) => right.total.max_ms - left.total.max_ms);
  const leadingRows = new Set([...rows.slice(0, BUSIEST_ROW_COUNT), ...slowestRows.slice(0, SLOWEST_ROW_COUNT)]);
  const rowCount = showsAllRows() ? Infinity : leadingRows.size;
  const headings = [kind === "tables" ? "Table" : "Operation", "Load", "Requests", "p99", "Slowest", "Failed"];
  return createTable(headings, [...new Set([...leadingRows, ...rows])], rowCount, ({ name, total }) => {
    const cells = columns.map(({ period, samples }) => ({ period, ...combineSummaries(listSummaries(samples, name)) }));
    const loads = cells.map(({ period, request_count: value }) => ({
      value,
      label: `${period}: ${formatInteger(value)} requests`,
    }));
    const latencies = cells.map(({ period, p99_ms: value, max_ms: maxMs }) => ({
      value,
      label: `${period}: p99 up to ${formatLatency(value)}, slowest ${formatLatency(maxMs)}`,
    }));
    const slowestTime = samples.find((sample) => sample[kind][name]?.max_ms === total.max_ms)?.unix_seconds ?? 0;
    return [
      name,
      createChart("info", loads),
      formatInteger(total.request_count),
      createChart("hot", latencies),
      `${formatLatency(total.max_ms)} at ${formatMinute(slowestTime)}`,
      formatInteger(total.failure_count),
    ];
  });
}

/** Names the table with the most requests in the last two samples. */
function describeBusiestTable() {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const [name, summary] of history.samples.slice(-2).flatMap((sample) => Object.entries(sample.tables))) {
    counts.set(name, (counts.get(name) ?? 0) + summary.request_count);
  }
  const [name] = [...counts].sort((left, right) => right[1] - left[1]).at(0) ?? [];
  return name === undefined ? "" : `Busiest table here: ${name}`;
}

export function renderHistory() {
  const sampleCount = Number(getControl("history-period").value);
  const samplesPerColumn = Math.ceil(sampleCount / MAX_COLUMN_COUNT);
  const startTime = getHistoryCursor() - (sampleCount - 1) * SAMPLE_SECONDS;
  const columns = Array.from({ length: sampleCount / samplesPerColumn }, (_, index) => {
    const time = startTime + index * samplesPerColumn * SAMPLE_SECONDS;
    const endTime = time + samplesPerColumn * SAMPLE_SECONDS;
    const lastMinute = samplesPerColumn > 1 ? `–${formatMinute(endTime - SAMPLE_SECONDS)}` : "";
    const period = formatMinute(time) + lastMinute;
    return { period, samples: history.samples.filter(({ unix_seconds: start }) => time <= start && start < endTime) };
  });
  const hasRequests = columns.some(({ samples }) => samples.some((sample) => Object.keys(sample.operations).length));
  const firstTime = history.samples.at(0)?.unix_seconds ?? 0;
  renderInto("history-start", firstTime > startTime ? `Recorded only since ${formatMinute(firstTime)}.` : "");
  renderInto("busiest-table", describeBusiestTable());
  renderInto(
    "history",
    ...(hasRequests
      ? [createSeriesTable("operations", columns), createSeriesTable("tables", columns)]
      : [createNote("This node has received no request in that period.")]),
  );
  const events = history.events.filter((event) => event.unix_seconds >= startTime).reverse();
  const table = createTable(["Time", "Event"], events, showsAllRows() ? Infinity : MAX_EVENT_COUNT, (event) => [
    formatTime(event.unix_seconds * 1000),
    event.message,
  ]);
  renderInto("events", events.length > 0 ? table : "");
}
