// The busiest hash keys and items of the selected table.
/** @import { HotKeys, KeyRate } from "./types.js" */

import { createKey, createNote, createPartialAnswerNote, createRateBar, createTable, renderInto } from "./dom.js";
import { formatInteger } from "./format.js";

export const HOT_KEY_COUNT = 5;

/** @param {HotKeys} hotKeys */
export function renderHotKeys(hotKeys) {
  const maxRate = Math.max(...[...hotKeys.hash_keys, ...hotKeys.items].map((key) => key.write_rate));
  /** @param {string} heading @param {KeyRate[]} keys */
  const createKeyTable = (heading, keys) =>
    keys.length === 0
      ? createNote(`No ${heading.toLowerCase()} stands out.`)
      : createTable([heading, "Reads/s", "Writes/s"], keys, HOT_KEY_COUNT, (key) => [
          [createKey(key.hash_key), ...(key.sort_key === undefined ? [] : [" › ", createKey(key.sort_key)])],
          formatInteger(key.read_rate),
          createRateBar(key.write_rate, maxRate),
        ]);
  const tables = [createKeyTable("Hash key", hotKeys.hash_keys), createKeyTable("Item", hotKeys.items)];
  renderInto("hot-keys", ...tables, createPartialAnswerNote(hotKeys));
}
