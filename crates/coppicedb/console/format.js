// The text forms of numbers.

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
