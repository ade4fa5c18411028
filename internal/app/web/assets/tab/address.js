// Finds out whether the browser has any address to connect from. Chromium finds none on a computer that has only IPv6.

/** A browser names its first address within some milliseconds. */
const PATIENCE_MS = 3000;

/** @returns {Promise<boolean>} */
export function hasAddress() {
  const connection = new RTCPeerConnection();
  return new Promise((answer) => {
    connection.onicecandidate = ({ candidate }) => answer(!!candidate);
    setTimeout(() => answer(false), PATIENCE_MS);
    connection.createDataChannel("");
    connection.setLocalDescription().catch(() => answer(false));
  }).finally(() => connection.close());
}
