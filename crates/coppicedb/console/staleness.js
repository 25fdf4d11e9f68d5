// Marks the page while it does not show the cluster's present state.
/** @import { ClusterStatus } from "./types.js" */

import { createBadge, createElement, getElement, renderInto } from "./dom.js";

const MAX_LINK_COUNT = 5;
const PROBE_INTERVAL_MS = 2_000;

/**
 * Shows `content`, or hides the previous message if there is none.
 * @param {(Node | string)[]} content
 */
export function showError(...content) {
  getElement("error").hidden = !content.some(Boolean);
  renderInto("error", ...content);
}

/**
 * Dims the page, and shows `message` with links to the consoles of other nodes.
 * @param {string} message @param {ClusterStatus | undefined} status
 */
export function markStale(message, status) {
  const urls = (status?.nodes ?? []).filter((node) => node.up).map((node) => node.api_url);
  const links = urls
    .filter((url) => /^https?:\/\//.test(url) && url !== location.origin)
    .slice(0, MAX_LINK_COUNT)
    .flatMap((url) => [" ", createElement("a", { href: `${url}/console${location.hash}` }, url)]);
  showError(message, links.length > 0 ? " Other nodes:" : "", ...links);
  renderInto("health", createBadge("neutral", "Not current"));
  getElement("dashboard").classList.add("stale");
}

export function markCurrent() {
  showError();
  getElement("dashboard").classList.remove("stale");
}

/**
 * Calls `handleSilence` whenever the node does not answer a probe, until the returned function is called. A refresh can
 * wait long for other nodes, so its duration does not show whether this one is silent.
 * @param {(message: string) => void} handleSilence
 */
export function startProbes(handleSilence) {
  let isStopped = false;
  const timer = setInterval(() => {
    fetch("/console/icon.svg", { cache: "no-store", signal: AbortSignal.timeout(PROBE_INTERVAL_MS) }).catch(() => {
      if (!isStopped) handleSilence(`${location.host} did not answer.`);
    });
  }, PROBE_INTERVAL_MS);
  return () => {
    isStopped = true;
    clearInterval(timer);
  };
}
