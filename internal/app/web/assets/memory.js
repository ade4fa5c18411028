// The browser's storage, which is missing or throws if the user blocks site data. The page then remembers only while it is open.

/** @typedef {"localStorage" | "sessionStorage"} StorageName */

/** What the storage has refused. @type {Map<string, string>} */
const refused = new Map();

/** @param {StorageName} storage @param {string} name */
export function recall(storage, name) {
  try {
    return refused.get(name) ?? self[storage].getItem(name) ?? "";
  } catch {
    return "";
  }
}

/** @param {StorageName} storage @param {string} name @param {string} value empty to forget it */
export function remember(storage, name, value) {
  try {
    if (value) self[storage].setItem(name, value);
    else self[storage].removeItem(name);
    refused.delete(name);
  } catch {
    refused.set(name, value);
  }
}
