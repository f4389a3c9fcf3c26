// Calls the dashboard's server. Every error has a message that the page can show.

const TIMEOUT_MS = 5000;

export async function requestJson(path, body) {
  let response, result;
  try {
    response = await fetch(`api/${path}`, {
      method: body ? "POST" : "GET",
      headers: body ? { "content-type": "application/json" } : {},
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    result = await response.json();
  } catch {
    throw new Error("The dashboard's server does not answer.");
  }
  if (!response.ok) throw new Error(result.error ?? `HTTP status ${response.status}`);
  return result;
}

export const formatTimeQuery = (timeS) => (timeS === null ? "" : `?time_s=${timeS}`);
