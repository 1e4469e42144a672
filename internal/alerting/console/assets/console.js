// @ts-check
// Shows the view that the URL fragment names, and marks the page as stale unless that view is recent.

const POLL_INTERVAL_MS = 750;
// A view stays fresh for this long, and for twice its own round trip, so that a slow link does not flicker.
const MAX_AGE_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const TOKEN_KEY = "plimsoll-token";
const VIEW_PATTERN = /^#\/(?:(incidents|alerts|findings|silences)(?:\/([^?]+))?)?(?:\?(.*))?$/;

/** @type {(id: string) => HTMLElement} */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

// Until when the displayed view is fresh. Date.now() advances during system sleep, unlike performance.now().
let viewRequestTime = Infinity;
let viewExpiryTime = -Infinity;
let requestCount = 0;
let pollTimer = 0;

class ReplyError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @returns {void} */
function updateFreshness() {
  const now = Date.now();
  document.body.classList.toggle("fresh", now >= viewRequestTime && now < viewExpiryTime);
}

/** @returns {string} */
function getViewPath() {
  const [, view = "overview", id, query] = location.hash.match(VIEW_PATTERN) ?? [];
  return id ? `console/${view}/${encodeURIComponent(decodeURIComponent(id))}` : `console/${view}?${new URLSearchParams(query)}`;
}

/**
 * @param {string} path
 * @param {RequestInit} [options]
 * @returns {Promise<string>}
 */
async function sendRequest(path, options) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const headers = token ? { Authorization: `Bearer ${token}` } : undefined;
  let reply, text;
  try {
    reply = await fetch(path, { ...options, headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS), redirect: "manual" });
    text = await reply.text();
  } catch {
    throw new ReplyError(0, "The node does not answer.");
  }
  if (reply.type === "opaqueredirect") {
    throw new ReplyError(0, "The request was redirected. Reload the page.");
  }
  if (!reply.ok) {
    const refusal = reply.headers.get("Content-Type") === "application/json" ? JSON.parse(text) : undefined;
    // A write names the revision that it replaces, and learns it from a refusal.
    if (refusal?.revision) {
      return sendRequest(`${path.split("?")[0]}?revision=${refusal.revision}`, options);
    }
    throw new ReplyError(reply.status, refusal ? `The node answered: ${refusal.error}.` : `The answer had status ${reply.status}.`);
  }
  return text;
}

/**
 * Keeps what the operator is using as it is: a form, and a list under the pointer that already has rows.
 * @param {Node} existing
 * @param {Node} replacement
 * @returns {boolean}
 */
function isPatchable(existing, replacement) {
  if (!(existing instanceof HTMLElement && replacement instanceof HTMLElement)) {
    return true;
  }
  const isSameForm = existing.matches("form") && existing.id === replacement.id;
  return !isSameForm && !existing.matches("body.mouse #alerts .rows:hover:has(a)");
}

/** @type {(html: string) => void} */
function showView(html) {
  const template = document.createElement("template");
  template.innerHTML = html;
  // @ts-ignore: idiomorph.min.js defines it.
  Idiomorph.morph(getElement("view"), template.content, { morphStyle: "innerHTML", callbacks: { beforeNodeMorphed: isPatchable } });
}

/** @type {(error: ReplyError) => void} */
function showFailure(error) {
  viewExpiryTime = -Infinity;
  getElement("error").textContent = error.message;
  if (document.body.classList.contains("signed-out")) {
    getElement("view").replaceChildren();
    getElement("sign-in-error").textContent = sessionStorage.getItem(TOKEN_KEY) ? error.message : "";
  }
}

/** @returns {Promise<void>} */
async function refreshView() {
  clearTimeout(pollTimer);
  const requestNumber = ++requestCount;
  const requestTime = Date.now();
  const [outcome] = await Promise.allSettled([Promise.resolve().then(() => sendRequest(getViewPath()))]);
  if (requestNumber !== requestCount) {
    return;
  }
  const isSignedOut = outcome.status === "rejected" && [401, 403].includes(outcome.reason.status);
  document.body.classList.remove("loading");
  document.body.classList.toggle("signed-out", isSignedOut);
  getElement("sign-in").hidden = !isSignedOut;
  getElement("sign-out").hidden = !sessionStorage.getItem(TOKEN_KEY);
  if (outcome.status === "fulfilled") {
    showView(outcome.value);
    getElement("error").textContent = "";
    viewRequestTime = requestTime;
    viewExpiryTime = requestTime + MAX_AGE_MS + 2 * (Date.now() - requestTime);
  } else {
    showFailure(outcome.reason);
  }
  updateFreshness();
  pollTimer = setTimeout(refreshView, POLL_INTERVAL_MS);
}

/** @returns {void} */
function restartView() {
  getElement("view").replaceChildren();
  document.body.classList.add("loading");
  refreshView();
}

/** @type {(form: HTMLFormElement) => Promise<void>} */
async function submitForm(form) {
  const fields = [...new FormData(form)].map(([name, value]) => [name, String(value).trim()]).filter(([, value]) => value);
  const { view, method, path = "" } = form.dataset;
  if (view !== undefined) {
    location.hash = `#/${view}?${new URLSearchParams(fields)}`;
    return;
  }
  const output = /** @type {HTMLOutputElement} */ (form.querySelector("output"));
  const body = JSON.stringify(Object.fromEntries(fields));
  // The same fields keep their ID until they are accepted, so that a second click or a lost reply adds no second silence.
  if (form.dataset.submittedBody !== body) {
    form.dataset.submittedBody = body;
    form.dataset.submittedId = [...crypto.getRandomValues(new Uint32Array(2))].map((number) => number.toString(36)).join("");
  }
  try {
    await sendRequest(path.replace(/\/NEW_ID$/, `/${form.dataset.submittedId}`), { method, body: method === "DELETE" ? null : body });
    delete form.dataset.submittedBody;
    form.reset();
    refreshView();
  } catch (error) {
    output.value = /** @type {Error} */ (error).message;
  }
}

getElement("view").addEventListener("submit", (event) => {
  event.preventDefault();
  submitForm(/** @type {HTMLFormElement} */ (event.target));
});
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  sessionStorage.setItem(TOKEN_KEY, input.value.trim());
  input.value = "";
  refreshView();
});
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  restartView();
});
// A touch leaves :hover set after the finger has gone, so only a mouse may pause a list.
addEventListener("pointerover", (event) => document.body.classList.toggle("mouse", event.pointerType === "mouse"));
addEventListener("hashchange", restartView);
document.addEventListener("visibilitychange", updateFreshness);
setInterval(updateFreshness, 100);
refreshView();
