// The text forms of numbers and keys.

const MAX_KEY_LENGTH = 60;
const KEY_END_LENGTH = 20;
const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const SIZE_UNITS = ["B", "KB", "MB", "GB", "TB", "PB"];

/** @param {number} value */
export function formatInteger(value) {
  return INTEGER_FORMAT.format(value);
}

/** @param {number} count @param {string} singular */
export function formatCount(count, singular, plural = `${singular}s`) {
  return `${formatInteger(count)} ${count === 1 ? singular : plural}`;
}

/** @param {number} sizeBytes */
export function formatSize(sizeBytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(sizeBytes, 1)) / 10), SIZE_UNITS.length - 1);
  const value = sizeBytes / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${SIZE_UNITS[exponent]}`;
}

/**
 * Formats a range of the hash space with enough digits to tell its bounds apart.
 * @param {number} start @param {number} end
 */
export function formatHashRange(start, end) {
  if (end - start < 1e-10) return `at ${(start * 100).toFixed(1)}%`;
  const digitCount = Math.max(Math.ceil(-Math.log10((end - start) * 100)), 1);
  return `${(start * 100).toFixed(digitCount)}–${(end * 100).toFixed(digitCount)}%`;
}

/** @param {number} unixTimeMs */
export function formatTime(unixTimeMs) {
  return new Date(unixTimeMs).toLocaleTimeString("en-GB");
}

/**
 * Joins the first `limit` values, and counts the others.
 * @param {(string | number)[]} values
 */
export function formatList(values, limit = 5) {
  const suffix = values.length > limit ? ` and ${formatInteger(values.length - limit)} more` : "";
  return values.slice(0, limit).join(", ") + suffix;
}

/**
 * Escapes control characters, and shortens a long key to its ends and a checksum that tells it from similar ones.
 * @param {string} key
 */
export function formatKey(key) {
  const escapeCharacter = (/** @type {string} */ character) =>
    character < " " || character === "\\"
      ? JSON.stringify(character).slice(1, -1)
      : `\\u{${character.codePointAt(0)?.toString(16)}}`;
  const characters = [...key.replace(/[\\\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, escapeCharacter)];
  if (characters.length <= MAX_KEY_LENGTH) return characters.join("");
  const checksum = characters.reduce((sum, character) => (sum * 31 + Number(character.codePointAt(0))) % 65_521, 0);
  const [start, end] = [characters.slice(0, KEY_END_LENGTH), characters.slice(-KEY_END_LENGTH)];
  return `${start.join("")}…${checksum.toString(16)}…${end.join("")}`;
}
