// Requests that outlast a failover.

const ATTEMPT_MILLIS = 10_000;

/** Waits longer after each failure, and at random, so that a crowd does not return all at once. */
export function backOff(failures, atLeastMillis = 0) {
  const millis = Math.min(3000, 200 * 2 ** failures) * (0.5 + Math.random() / 2);
  return new Promise((resolve) => setTimeout(resolve, Math.max(millis, atLeastMillis)));
}

export function randomId() {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * Sends a request until it has a definite answer, and returns `{status, body}`. After a 503 or a
 * broken connection nobody knows whether it took effect, so a change needs a `key`: under that, it
 * takes effect once however often it is sent.
 */
export async function request(method, path, { body, key, firstAttempt = 1 } = {}) {
  for (let failures = 0; ; failures++) {
    const headers = body ? { "Content-Type": "application/json" } : {};
    if (key) Object.assign(headers, { "Idempotency-Key": key, Attempt: firstAttempt + failures });
    let retryAfterSeconds = 0;
    try {
      const signal = AbortSignal.timeout(ATTEMPT_MILLIS);
      const response = await fetch(path, { method, headers, body: JSON.stringify(body), signal });
      if (response.status !== 429 && response.status < 502) {
        return { status: response.status, body: await response.json() };
      }
      retryAfterSeconds = Number(response.headers.get("Retry-After")) || 0;
    } catch {
      // No answer is as good as a 503.
    }
    await backOff(failures, retryAfterSeconds * 1000);
  }
}
