// The partition tree of the selected table. The node bounds the rows, and lists only the children of expanded ones.
/** @import { OutlineRow, TreeOutline } from "./types.js" */

import { createBadge, createElement, createKey, createNote, createPartialAnswerNote } from "./dom.js";
import { createRateBar, createTable, renderInto } from "./dom.js";
import { formatCount, formatHashRange, formatInteger, formatSize } from "./format.js";

const INDENTATION_PIXELS = 18;

/** @param {OutlineRow} row @param {OutlineRow[]} rows */
function createLabel(row, rows) {
  const { hash_key: hashKey, start_fraction: startFraction } = row.first_leaf;
  if (hashKey === undefined || row.kind === "hash_range")
    return [`hash ${formatHashRange(startFraction, row.end_fraction)}`];
  const isBelowHashKey = rows.some(
    (other) => other.kind === "hash_key" && other.level < row.level && other.first_leaf.hash_key === hashKey,
  );
  if (!isBelowHashKey) return [createKey(hashKey)];
  return row.start_sort_key === undefined ? ["from the first sort key"] : ["from ", createKey(row.start_sort_key)];
}

/** @param {OutlineRow} row @param {OutlineRow[]} rows */
function createNameCell(row, rows) {
  const label = createLabel(row, rows);
  const style = `margin-left: ${row.level * INDENTATION_PIXELS}px`;
  const name =
    row.kind === "leaf"
      ? createElement("span", { class: "leaf", style }, ...label)
      : createElement("button", { style, "data-id": row.id, "aria-expanded": `${row.is_expanded}` }, ...label);
  const cell = [name, " "];
  if (row.kind === "hash_key") cell.push(createBadge("hot", "split by sort key"), " ");
  if (row.kind === "hash_range" && row.range_leaf_count > 0) {
    cell.push(createBadge("neutral", formatCount(row.range_leaf_count, "range leaf", "range leaves")), " ");
  }
  if (row.migration_count > 0) {
    const text =
      row.kind === "leaf" ? `migrating to ${row.first_leaf.migrating_to}` : `${row.migration_count} migrating`;
    cell.push(createBadge("info", text));
  }
  return cell;
}

/** @param {TreeOutline} outline */
export function renderTree(outline) {
  const maxRate = Math.max(...outline.rows.map((row) => row.write_rate));
  const headings = ["Key range", "Leaf", "Group", "Size", "Reads/s", "Writes/s"];
  const table = createTable(headings, outline.rows, outline.rows.length, (row) => [
    createNameCell(row, outline.rows),
    row.kind === "leaf"
      ? createElement("span", { class: "muted" }, `#${row.first_leaf.id}`)
      : formatCount(row.leaf_count, "leaf", "leaves"),
    row.group_count === 1 ? `${row.first_leaf.group_id}` : formatCount(row.group_count, "group"),
    formatSize(row.size_bytes),
    formatInteger(row.read_rate),
    createRateBar(row.write_rate, maxRate),
  ]);
  const limitNote = outline.is_truncated
    ? createNote("The row limit is reached. Collapse a row to expand another.")
    : "";
  renderInto("tree", table, limitNote, createPartialAnswerNote(outline));
  const leafCount = outline.rows.reduce((sum, row) => sum + (row.level === 0 ? row.leaf_count : 0), 0);
  renderInto("tree-totals", formatCount(leafCount, "leaf", "leaves"));
}
