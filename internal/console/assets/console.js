// @ts-check
// Shows the view that the URL fragment names, and marks the page as stale unless that view is recent.

const POLL_INTERVAL_MS = 750;
const MAX_AGE_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;
const TOKEN_KEY = "plimsoll-token";

/** @type {(id: string) => HTMLElement} */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

// When the displayed view was requested. Date.now() advances during system sleep, unlike performance.now().
let viewRequestTime = -Infinity;
let requestCount = 0;
let pollTimer = 0;

/** @returns {void} */
function updateFreshness() {
  const age = Date.now() - viewRequestTime;
  document.body.classList.toggle("fresh", age >= 0 && age < MAX_AGE_MS);
}

/** @returns {string} */
function getViewPath() {
  const alertMatch = location.hash.match(/^#\/alerts\/(.+)$/);
  if (alertMatch) {
    return `console/alerts/${encodeURIComponent(decodeURIComponent(alertMatch[1]))}`;
  }
  return `console/overview?${new URLSearchParams(location.hash.split("?")[1])}`;
}

/** @returns {Promise<string>} */
async function fetchView() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const reply = await fetch(getViewPath(), {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    redirect: "error",
  });
  getElement("sign-in").hidden = reply.status !== 401 && reply.status !== 403;
  if (!reply.ok) {
    throw new Error((await reply.json()).error);
  }
  return reply.text();
}

/**
 * Makes the children of target equal to those of source. Unchanged nodes keep their selection and scroll position.
 * @param {Node} target
 * @param {Node} source
 * @returns {void}
 */
function patchChildren(target, source) {
  const existingNodes = [...target.childNodes];
  const newNodes = [...source.childNodes];
  existingNodes.slice(newNodes.length).forEach((node) => node.remove());
  newNodes.forEach((node, index) => {
    const existing = existingNodes[index];
    if (!existing) {
      target.appendChild(node);
    } else if (existing.cloneNode().isEqualNode(node.cloneNode())) {
      patchChildren(existing, node);
    } else {
      existing.replaceWith(node);
    }
  });
}

/** @returns {Promise<void>} */
async function refreshView() {
  clearTimeout(pollTimer);
  const requestNumber = ++requestCount;
  const requestTime = Date.now();
  const [outcome] = await Promise.allSettled([fetchView()]);
  if (requestNumber !== requestCount) {
    return;
  }
  if (outcome.status === "fulfilled") {
    const template = document.createElement("template");
    template.innerHTML = outcome.value;
    patchChildren(getElement("view"), template.content);
    getElement("error").textContent = "";
    viewRequestTime = requestTime;
  } else {
    getElement("error").textContent = `The last request failed: ${outcome.reason.message}`;
    viewRequestTime = -Infinity;
  }
  updateFreshness();
  pollTimer = setTimeout(refreshView, POLL_INTERVAL_MS);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  sessionStorage.setItem(TOKEN_KEY, input.value.trim());
  input.value = "";
  refreshView();
});
addEventListener("hashchange", () => {
  getElement("view").replaceChildren();
  refreshView();
});
document.addEventListener("visibilitychange", updateFreshness);
setInterval(updateFreshness, 100);
refreshView();
