// The client of the admin API. Invariant: the access key exists only in this module's memory.
/** @import { AccessKey, Responses } from "./types.js" */

import { signRequest } from "./sigv4.js";

/** It exceeds the time that a node spends on collecting the answers of its peers. */
const REQUEST_TIMEOUT_MS = 30_000;

/** @type {AccessKey | undefined} */
let accessKey;

/** The node refused the request's signature, or needs one. */
export class AuthenticationError extends Error {}

/** @param {AccessKey | undefined} key */
export function setAccessKey(key) {
  accessKey = key;
}

export function hasAccessKey() {
  return accessKey !== undefined;
}

/**
 * @template {keyof Responses} Operation
 * @param {Operation} operation @param {object} parameters
 * @returns {Promise<Responses[Operation]>}
 */
export async function callAdmin(operation, parameters = {}) {
  const url = new URL(`/admin/${operation}`, location.origin);
  const body = JSON.stringify(parameters);
  const headers = { "content-type": "application/json", ...(accessKey && signRequest(accessKey, url, body)) };
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(url, { method: "POST", headers, body, signal }).catch((error) => {
    throw new Error(`${url.host} did not answer (${error.message}).`);
  });
  if (response.ok) return response.json();
  const { message = `status=${response.status}` } = await response.json().catch(() => ({}));
  throw response.status === 403 ? new AuthenticationError(message) : new Error(`${operation} failed: ${message}`);
}
