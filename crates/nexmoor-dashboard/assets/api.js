// Calls the dashboard's server. Every error has a message that the page can show.

const TIMEOUT_MS = 5000;

/** An error from the server has its `code`. */
export async function requestJson(path, body, timeoutMs = TIMEOUT_MS) {
  let response, result;
  try {
    response = await fetch(`api/${path}`, {
      method: body ? "POST" : "GET",
      headers: body ? { "content-type": "application/json" } : {},
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(timeoutMs),
    });
    result = await response.json();
  } catch {
    throw new Error("The dashboard's server does not answer.");
  }
  if (!response.ok)
    throw Object.assign(new Error(result.error ?? `HTTP status ${response.status}`), { code: result.code });
  return result;
}

export const formatTimeQuery = (timeS) => (timeS === null ? "" : `?time_s=${timeS}`);
