// The browser's storage, which throws in a frame of another site if the user blocks cookies. The page then simply forgets.

/** @param {"localStorage" | "sessionStorage"} storage @param {string} name */
export function recall(storage, name) {
  try {
    return self[storage].getItem(name) ?? "";
  } catch {
    return "";
  }
}

/** @param {"localStorage" | "sessionStorage"} storage @param {string} name @param {string} value */
export function remember(storage, name, value) {
  try {
    self[storage].setItem(name, value);
  } catch {
    // See above.
  }
}
