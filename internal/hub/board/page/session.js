// What a tab remembers until it is closed. A browser that blocks cookies lets it remember only until a reload.

/** @param {"sessionStorage" | "localStorage"} name */
function allowedStorage(name) {
  try {
    return globalThis[name];
  } catch {
    return undefined;
  }
}

const storage = allowedStorage("sessionStorage");
/** @type {Record<string, string | undefined>} */
export const session = storage ?? {};
/** @type {Record<string, string | undefined>} what the browser remembers for good, which is never a token or anything that people wrote */
export const lasting = allowedStorage("localStorage") ?? {};
/** Such a browser also refuses a worker that its tabs would share. */
export const blocksCookies = !storage;
