// AWS Signature Version 4 for the console's POST requests.

import { computeHmac, computeSha256 } from "./sha256.js";

const ALGORITHM = "AWS4-HMAC-SHA256";
const SIGNED_HEADERS = "host;x-amz-date";

/** @param {string} text @returns {Uint8Array} */
const encodeText = (text) => new TextEncoder().encode(text);
/** @param {Uint8Array} bytes */
const formatHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
/** @param {string} text */
const hashText = (text) => formatHex(computeSha256(encodeText(text)));

/**
 * Returns the headers that authenticate a POST of `body` to `url`, which has no query string.
 * @param {import("./types.js").AccessKey} accessKey @param {URL} url @param {string} body
 */
export function signRequest(accessKey, url, body) {
  const timestamp = new Date().toISOString().replace(/[-:]|\.\d+/g, "");
  // A node accepts every region.
  const scopeParts = [timestamp.slice(0, 8), "us-east-1", "dynamodb", "aws4_request"];
  const scope = scopeParts.join("/");
  const canonicalHeaders = `host:${url.host}\nx-amz-date:${timestamp}\n`;
  const canonicalRequest = ["POST", url.pathname, "", canonicalHeaders, SIGNED_HEADERS, hashText(body)].join("\n");
  const stringToSign = [ALGORITHM, timestamp, scope, hashText(canonicalRequest)].join("\n");
  const signature = [...scopeParts, stringToSign]
    .map(encodeText)
    .reduce((key, message) => computeHmac(key, message), encodeText(`AWS4${accessKey.secret}`));
  const fields = `Credential=${accessKey.id}/${scope}, SignedHeaders=${SIGNED_HEADERS}`;
  return { "x-amz-date": timestamp, authorization: `${ALGORITHM} ${fields}, Signature=${formatHex(signature)}` };
}
