// @ts-check
// Shows the view that the URL fragment names, and marks the page as stale unless that view is recent.

const POLL_INTERVAL_MS = 750;
// A view stays fresh for this long, and for twice its own round trip, so that a slow link does not flicker.
const MAX_AGE_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const TOKEN_KEY = "plimsoll-token";
const REFRESH_TOKEN_KEY = "plimsoll-refresh-token";
// The state of a sign-in while the browser is at the provider.
const SIGN_IN_KEY = "plimsoll-sign-in";
const VIEW_PATTERN = /^#\/(?:(incidents|alerts|findings|holders|silences)(?:\/([^?]+))?)?(?:\?(.*))?$/;

/** @type {(id: string) => HTMLElement} */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

// Until when the displayed view is fresh. Date.now() advances during system sleep, unlike performance.now().
let viewRequestTime = Infinity;
let viewExpiryTime = -Infinity;
let requestCount = 0;
let pollTimer = 0;
let signInError = "";
/** @type {Promise<void> | undefined} */
let renewal;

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
  const match = (location.hash || "#/").match(VIEW_PATTERN);
  if (!match) {
    throw new ReplyError(404, "The console has no page at this address.");
  }
  const [, view = "overview", id, query] = match;
  return id ? `console/${view}/${encodeURIComponent(decodeURIComponent(id))}` : `console/${view}?${new URLSearchParams(query)}`;
}

/**
 * @param {string} path
 * @param {RequestInit} [options]
 * @param {boolean} [mayRenew]
 * @returns {Promise<string>}
 */
async function sendRequest(path, options, mayRenew = true) {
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
  if (reply.status === 401 && mayRenew && (await renewSession(token))) {
    return sendRequest(path, options, false);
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

/** @type {(request: Record<string, string>) => Promise<void>} */
async function createSession(request) {
  const session = JSON.parse(await sendRequest("v1/sign-in", { method: "POST", body: JSON.stringify(request) }, false));
  sessionStorage.setItem(TOKEN_KEY, session.token);
  sessionStorage.setItem(REFRESH_TOKEN_KEY, session.refresh_token ?? "");
}

/**
 * Reports whether there is another token than refusedToken. Requests share a renewal, since a refresh token may work only once.
 * @param {string | null} refusedToken
 * @returns {Promise<boolean>}
 */
async function renewSession(refusedToken) {
  const refreshToken = sessionStorage.getItem(REFRESH_TOKEN_KEY);
  if (refreshToken && refusedToken === sessionStorage.getItem(TOKEN_KEY)) {
    renewal ??= createSession({ refresh_token: refreshToken })
      .catch((error) => {
        if ([400, 403, 404].includes(error.status)) {
          sessionStorage.removeItem(REFRESH_TOKEN_KEY);
        }
      })
      .finally(() => (renewal = undefined));
    await renewal;
  }
  return refusedToken !== sessionStorage.getItem(TOKEN_KEY);
}

/** @type {() => string} */
const getRedirectURI = () => location.origin + location.pathname;

/** @returns {Promise<void>} */
async function beginSignIn() {
  const { url, state, verifier } = JSON.parse(await sendRequest(`v1/sign-in?${new URLSearchParams({ redirect_uri: getRedirectURI() })}`));
  sessionStorage.setItem(SIGN_IN_KEY, JSON.stringify({ state, verifier, hash: location.hash }));
  location.assign(url ?? getRedirectURI());
}

/**
 * Redeems the code with which the provider has redirected here, if this tab began that sign-in.
 * @returns {Promise<void>}
 */
async function finishSignIn() {
  const parameters = new URLSearchParams(location.search);
  if (!parameters.has("state")) {
    return;
  }
  const begun = JSON.parse(sessionStorage.getItem(SIGN_IN_KEY) ?? "{}");
  sessionStorage.removeItem(SIGN_IN_KEY);
  history.replaceState(null, "", getRedirectURI() + (begun.hash ?? ""));
  const code = parameters.get("code");
  if (parameters.get("state") !== begun.state) {
    throw new Error("This tab did not begin that sign-in.");
  }
  if (!code) {
    throw new Error(`The provider refused the sign-in: ${parameters.get("error_description") ?? parameters.get("error")}.`);
  }
  await createSession({ code, verifier: begun.verifier, redirect_uri: getRedirectURI() });
}

/** @returns {Promise<void>} */
async function offerSingleSignOn() {
  const { issuer } = JSON.parse(await sendRequest("v1/sign-in"));
  getElement("single-sign-on").hidden = !issuer;
  getElement("single-sign-on").textContent = issuer ? `Sign in with ${new URL(issuer).host}` : "";
}

/** @type {(error: Error) => void} */
function showSignInError(error) {
  signInError = getElement("sign-in-error").textContent = error.message;
}

/** @returns {void} */
function clearSession() {
  signInError = "";
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.removeItem(REFRESH_TOKEN_KEY);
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
    getElement("sign-in-error").textContent = signInError || (sessionStorage.getItem(TOKEN_KEY) ? error.message : "");
    offerSingleSignOn().catch(() => {}); // The next poll tries again.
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
  // Every token that may read gets the overview without a filter, so any other 403 concerns only its address.
  const status = outcome.status === "rejected" ? outcome.reason.status : 200;
  const isSignedOut = status === 401 || (status === 403 && getViewPath() === "console/overview?");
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
  output.value = "";
  try {
    await sendRequest(path.replace(/\/NEW_ID$/, `/${form.dataset.submittedId}`), { method, body: method === "DELETE" ? null : body });
    delete form.dataset.submittedBody;
    form.reset();
    refreshView();
  } catch (error) {
    output.value = `The request of ${new Date().toISOString().slice(11, 19)} was not confirmed. ${/** @type {Error} */ (error).message}`;
  }
}

getElement("view").addEventListener("submit", (event) => {
  event.preventDefault();
  submitForm(/** @type {HTMLFormElement} */ (event.target));
});
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  clearSession();
  sessionStorage.setItem(TOKEN_KEY, input.value.trim());
  input.value = "";
  refreshView();
});
getElement("single-sign-on").addEventListener("click", () => beginSignIn().catch(showSignInError));
getElement("sign-out").addEventListener("click", async () => {
  await renewal;
  clearSession();
  restartView();
});
// A touch leaves :hover set after the finger has gone, so only a mouse may pause a list.
addEventListener("pointerover", (event) => document.body.classList.toggle("mouse", event.pointerType === "mouse"));
addEventListener("hashchange", restartView);
document.addEventListener("visibilitychange", updateFreshness);
setInterval(updateFreshness, 100);
finishSignIn().catch(showSignInError).then(refreshView);
