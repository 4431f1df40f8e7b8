// Loads the page's modules, some of which come from a node, and reloads the page once a node answers again.

const RETRY_INTERVAL_MS = 2_000;

async function isNodeReady() {
  const response = await fetch("v1/status", { signal: AbortSignal.timeout(RETRY_INTERVAL_MS) });
  /** @type {unknown} */
  const status = await response.json();
  return /** @type {{ ready?: boolean }} */ (status).ready === true;
}

try {
  await import("./main.js");
} catch (error) {
  console.error(error);
  document.querySelector("#outage")?.removeAttribute("hidden");
  do await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
  while (!(await isNodeReady().catch(() => false)));
  location.reload();
}

export {};
