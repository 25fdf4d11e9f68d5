// SHA-256 (FIPS 180-4) and HMAC (RFC 2104). Browsers withhold WebCrypto from a page on plain HTTP beyond loopback.

const BLOCK_BYTES = 64;

/** @type {number[]} */
const PRIMES = [];
for (let candidate = 2; PRIMES.length < 64; candidate++) {
  if (PRIMES.every((prime) => candidate % prime !== 0)) PRIMES.push(candidate);
}

/** @param {number} value */
const getFractionBits = (value) => ((value % 1) * 2 ** 32) >>> 0;
const INITIAL_STATE = PRIMES.slice(0, 8).map(Math.sqrt).map(getFractionBits);
const ROUND_CONSTANTS = PRIMES.map(Math.cbrt).map(getFractionBits);

/** @param {number} word @param {number} bitCount */
const rotateRight = (word, bitCount) => (word >>> bitCount) | (word << (32 - bitCount));

/** @param {Uint8Array} message @returns {Uint8Array} */
export function computeSha256(message) {
  const padded = new Uint8Array(Math.ceil((message.length + 9) / BLOCK_BYTES) * BLOCK_BYTES);
  padded.set(message);
  padded[message.length] = 0x80;
  const view = new DataView(padded.buffer);
  view.setBigUint64(padded.length - 8, BigInt(message.length * 8));

  let state = INITIAL_STATE;
  const schedule = new Uint32Array(64);
  for (let offset = 0; offset < padded.length; offset += BLOCK_BYTES) {
    for (let index = 0; index < 16; index++) schedule[index] = view.getUint32(offset + 4 * index);
    for (let index = 16; index < 64; index++) {
      const [early, late] = [schedule[index - 15], schedule[index - 2]];
      const sigma0 = rotateRight(early, 7) ^ rotateRight(early, 18) ^ (early >>> 3);
      const sigma1 = rotateRight(late, 17) ^ rotateRight(late, 19) ^ (late >>> 10);
      schedule[index] = schedule[index - 16] + sigma0 + schedule[index - 7] + sigma1;
    }
    // The working variables have the names that the standard gives them.
    let [a, b, c, d, e, f, g, h] = state;
    for (let index = 0; index < 64; index++) {
      const sum0 = rotateRight(a, 2) ^ rotateRight(a, 13) ^ rotateRight(a, 22);
      const sum1 = rotateRight(e, 6) ^ rotateRight(e, 11) ^ rotateRight(e, 25);
      const t1 = h + sum1 + ((e & f) ^ (~e & g)) + ROUND_CONSTANTS[index] + schedule[index];
      const t2 = sum0 + ((a & b) ^ (a & c) ^ (b & c));
      [a, b, c, d, e, f, g, h] = [(t1 + t2) | 0, a, b, c, (d + t1) | 0, e, f, g];
    }
    state = [a, b, c, d, e, f, g, h].map((word, index) => (word + state[index]) | 0);
  }
  return Uint8Array.from(state.flatMap((word) => [word >>> 24, word >>> 16, word >>> 8, word]));
}

/** @param {Uint8Array} key @param {Uint8Array} message */
export function computeHmac(key, message) {
  const block = new Uint8Array(BLOCK_BYTES);
  block.set(key.length > BLOCK_BYTES ? computeSha256(key) : key);
  const innerHash = computeSha256(Uint8Array.from([...block.map((byte) => byte ^ 0x36), ...message]));
  return computeSha256(Uint8Array.from([...block.map((byte) => byte ^ 0x5c), ...innerHash]));
}
