// Requests to the umbra process that served the page.

const STATUS_TIMEOUT_MS = 3000;
const TIMEOUT_MS = 30000;

/** An answer of umbra's that is an error. */
export class Refusal extends Error {
  /** @param {string} message @param {Response} response */
  constructor(message, { status, headers }) {
    super(message);
    this.status = status;
    this.headers = headers;
  }
}

/**
 * Sends a request and returns the response. A refusal is thrown with umbra's own words.
 * @param {string} path
 * @param {{body?: object, token?: string, headers?: Record<string, string>, timeoutMs?: number}} options a body makes it a POST
 */
export async function send(path, { body, token, headers: given, timeoutMs = TIMEOUT_MS } = {}) {
  self.umbraStarted = true; // for guard.js
  const headers = new Headers(given);
  if (body) headers.set("Content-Type", "application/json");
  if (token) headers.set("Authorization", `Bearer ${token}`);
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers,
    signal: AbortSignal.timeout(timeoutMs),
  }).catch((error) => {
    if (error.name === "TimeoutError") throw new Error("No answer came in time.");
    throw new Error("umbra does not answer. Is it still running?");
  });
  if (!response.ok) throw new Refusal((await response.text()).trim() || response.statusText, response);
  return response;
}

/**
 * Is send that returns the response's JSON, or else its text.
 * @param {Parameters<typeof send>} args
 */
export async function request(...args) {
  const response = await send(...args);
  return response.headers.get("Content-Type")?.startsWith("application/json") ? response.json() : response.text();
}

/**
 * Calls render with /status again and again, and with null while umbra does not answer.
 * @param {(status: Status | null) => void} render
 * @param {{value: string}} [token] with the right one, the status says can_control
 * @param {number} everyMs
 */
export async function followStatus(render, token, everyMs = 1000) {
  const status = await request("/status", { token: token?.value, timeoutMs: STATUS_TIMEOUT_MS }).catch(() => null);
  setTimeout(() => followStatus(render, token, everyMs), everyMs);
  render(status);
}

/** What to tell a person about a failed request. @param {unknown} error */
export function messageOf(error) {
  return error instanceof Error ? error.message : String(error);
}
