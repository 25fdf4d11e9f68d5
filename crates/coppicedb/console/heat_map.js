// The heat map: the hash space from top to bottom, time from left to right. The tab keeps a bounded history.
/** @import { LeafTotals, TreePartition, TreeSummary } from "./types.js" */

import { getControl, getElement, renderInto } from "./dom.js";
import { formatHashRange, formatInteger, formatKey, formatSize, formatTime } from "./format.js";

export const BUCKET_COUNT = 64;
const MAX_SAMPLE_COUNT = 180;
const MIN_WINDOW_MS = 30_000;
const MAX_LABEL_COUNT = 3;
const MAX_LABEL_LENGTH = 32;
/** The scale reaches at least this multiple of the mean, so that an even load does not look like a hot spot. */
const MIN_SCALE_TO_MEAN_RATIO = 8;
const COLOR_COUNT = 256;
const MARGIN = { left: 40, top: 6, bottom: 22 };

/** @typedef {"write_rate" | "read_rate" | "size_bytes"} Metric */
/**
 * @typedef {object} Sample
 * @property {number} startTimeMs
 * @property {number} endTimeMs
 * @property {LeafTotals[]} buckets
 * @property {number} leafCount
 * @property {boolean} isComplete It has every leaf once.
 */

/** @type {Record<Metric, (value: number) => string>} */
const METRIC_FORMATS = {
  write_rate: (value) => `${formatInteger(value)} writes/s`,
  read_rate: (value) => `${formatInteger(value)} reads/s`,
  size_bytes: formatSize,
};

/** @param {string} name */
const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
const getMetric = () => /** @type {Metric} */ (getControl("metric").value);

/** Returns the colors of the style sheet's heat scale, the lowest first. */
function buildPalette() {
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(COLOR_COUNT, 1).getContext("2d")
  );
  const gradient = context.createLinearGradient(0, 0, COLOR_COUNT, 0);
  for (let index = 0; index <= 4; index++) gradient.addColorStop(index / 4, getColor(`heat-${index}`));
  context.fillStyle = gradient;
  context.fillRect(0, 0, COLOR_COUNT, 1);
  const { data } = context.getImageData(0, 0, COLOR_COUNT, 1);
  return Array.from({ length: COLOR_COUNT }, (_, index) => `rgb(${data.subarray(4 * index, 4 * index + 3)})`);
}

export class HeatMap {
  /** The oldest is first. @type {Sample[]} */
  samples = [];
  /** @type {TreePartition[]} */
  #busiestLeaves = [];
  #canvas = /** @type {HTMLCanvasElement} */ (getElement("heat-map"));

  constructor() {
    new ResizeObserver(() => this.#drawCanvas()).observe(this.#canvas);
    matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => this.#drawCanvas());
    getElement("metric").addEventListener("change", () => this.#drawCanvas());
    this.#canvas.addEventListener("pointermove", (event) => this.#describeCell(event.offsetX, event.offsetY));
    this.#canvas.addEventListener("pointerleave", () => this.#describeCell(0, 0));
    this.#describeCell(0, 0);
  }

  clearSamples() {
    this.samples = [];
    this.#busiestLeaves = [];
    this.#drawCanvas();
  }

  /**
   * Adds a column that covers at most three times `intervalMs`, so a pause leaves a gap.
   * @param {TreeSummary} summary @param {number} intervalMs
   */
  addSample(summary, intervalMs) {
    const endTimeMs = Date.now();
    const startTimeMs = Math.max(this.samples.at(-1)?.endTimeMs ?? endTimeMs - intervalMs, endTimeMs - 3 * intervalMs);
    const { buckets, leaf_count: leafCount, is_complete: isComplete } = summary;
    const sample = { startTimeMs, endTimeMs, buckets, leafCount, isComplete };
    this.samples = [...this.samples, sample].slice(-MAX_SAMPLE_COUNT);
    this.#busiestLeaves = summary.busiest_leaves;
    this.#drawCanvas();
  }

  #computeLayout() {
    const width = this.#canvas.clientWidth - MARGIN.left;
    const height = this.#canvas.clientHeight - MARGIN.top - MARGIN.bottom;
    const endTimeMs = this.samples.at(-1)?.endTimeMs ?? Date.now();
    const windowMs = Math.max(endTimeMs - (this.samples[0]?.startTimeMs ?? endTimeMs), MIN_WINDOW_MS);
    return {
      width,
      height,
      getTime: (/** @type {number} */ fraction) => endTimeMs - (1 - fraction) * windowMs,
      getX: (/** @type {number} */ timeMs) => Math.round(MARGIN.left + width * (1 - (endTimeMs - timeMs) / windowMs)),
      getY: (/** @type {number} */ fraction) => Math.round(MARGIN.top + height * fraction),
    };
  }

  /** @param {number} x @param {number} y */
  #describeCell(x, y) {
    const { height, getX } = this.#computeLayout();
    const sample = this.samples.find((sample) => getX(sample.startTimeMs) <= x && x <= getX(sample.endTimeMs));
    const index = Math.floor(((y - MARGIN.top) / height) * BUCKET_COUNT);
    const bucket = sample?.buckets[index];
    if (!sample || !bucket)
      return renderInto("heat-map-detail", "Hash space against time. Point at a cell for its value.");
    const range = formatHashRange(index / BUCKET_COUNT, (index + 1) / BUCKET_COUNT);
    const value = METRIC_FORMATS[getMetric()](bucket[getMetric()]) + (sample.isComplete ? "" : " (incomplete)");
    renderInto("heat-map-detail", `${formatTime(sample.endTimeMs)} · hash ${range} · ${value}`);
  }

  #drawCanvas() {
    const canvas = this.#canvas;
    [canvas.width, canvas.height] = [canvas.clientWidth * devicePixelRatio, canvas.clientHeight * devicePixelRatio];
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    context.scale(devicePixelRatio, devicePixelRatio);
    context.font = "11px system-ui, sans-serif";
    context.textBaseline = "middle";
    this.#drawCells(context);
    this.#drawAxes(context);
    this.#drawKeyLabels(context);
  }

  /** @param {CanvasRenderingContext2D} context */
  #drawCells(context) {
    const { width, height, getX, getY } = this.#computeLayout();
    const [metric, palette] = [getMetric(), buildPalette()];
    const values = this.samples.flatMap(({ buckets }) => buckets.map((bucket) => bucket[metric]));
    const mean = values.reduce((sum, value) => sum + value / values.length, 0);
    const maximum = Math.max(1, MIN_SCALE_TO_MEAN_RATIO * mean, ...values);
    renderInto("heat-map-maximum", METRIC_FORMATS[metric](maximum));
    context.fillStyle = getColor("page");
    context.fillRect(MARGIN.left, MARGIN.top, width, height);
    const unknownColor = getColor("muted");
    for (const { startTimeMs, endTimeMs, buckets, isComplete } of this.samples) {
      buckets.forEach((bucket, index) => {
        // The square root keeps ordinary traffic visible beside a key that is a hundred times busier.
        const color = palette[Math.round(Math.sqrt(bucket[metric] / maximum) * (COLOR_COUNT - 1))];
        context.fillStyle = isComplete || bucket[metric] > 0 ? color : unknownColor;
        const [left, top] = [getX(startTimeMs), getY(index / BUCKET_COUNT)];
        context.fillRect(left, top, getX(endTimeMs) - left, getY((index + 1) / BUCKET_COUNT) - top);
      });
    }
  }

  /** @param {CanvasRenderingContext2D} context */
  #drawAxes(context) {
    const { width, getTime, getY } = this.#computeLayout();
    context.fillStyle = getColor("muted");
    for (const fraction of [0, 0.25, 0.5, 0.75, 1]) {
      context.textAlign = "right";
      context.fillText(`${fraction * 100}%`, MARGIN.left - 6, getY(fraction));
      context.textAlign = fraction === 0 ? "left" : fraction === 1 ? "right" : "center";
      context.fillText(formatTime(getTime(fraction)), MARGIN.left + fraction * width, getY(1) + 14);
    }
  }

  /**
   * Names the hash keys of the busiest range leaves beside their rows.
   * @param {CanvasRenderingContext2D} context
   */
  #drawKeyLabels(context) {
    const { getY } = this.#computeLayout();
    /** @type {number[]} */
    const labelPositions = [];
    context.textAlign = "left";
    for (const { hash_key: hashKey, start_fraction: fraction, write_rate, read_rate } of this.#busiestLeaves) {
      const y = Math.min(Math.max(getY(fraction), getY(0) + 9), getY(1) - 9);
      if (
        hashKey === undefined ||
        write_rate + read_rate < 1 ||
        labelPositions.some((other) => Math.abs(other - y) < 20)
      )
        continue;
      const text = formatKey(hashKey.length > MAX_LABEL_LENGTH ? `${hashKey.slice(0, MAX_LABEL_LENGTH)}…` : hashKey);
      context.fillStyle = getColor("text");
      context.beginPath();
      context.roundRect(MARGIN.left + 6, y - 9, context.measureText(text).width + 12, 18, 4);
      context.fill();
      context.fillStyle = getColor("card");
      context.fillText(text, MARGIN.left + 12, y);
      if (labelPositions.push(y) === MAX_LABEL_COUNT) break;
    }
  }
}
