// What a tab remembers until it is closed. A browser that blocks cookies lets it remember only until a reload.

function allowedStorage() {
  try {
    return sessionStorage;
  } catch {
    return undefined;
  }
}

const storage = allowedStorage();
/** @type {Record<string, string | undefined>} */
export const session = storage ?? {};
/** Such a browser also refuses a worker that its tabs would share. */
export const blocksCookies = !storage;
