// What a page that runs umbra itself has played: signed chunks, in the browser's storage for as long as the page is open.

/** The store keeps the last 15 minutes, within this many bytes. */
const [KEPT_CHUNKS, KEPT_BYTES] = [900, 1e9];
/** What the browser's storage has not taken stays in memory, within these bounds. */
const [MEMORY_CHUNKS, MEMORY_BYTES] = [60, 16e6];
/** Once the storage has been full, the store keeps to this share of what it had then. */
const SHARE_WHEN_FULL = 0.8;
const PREFIX = "umbra-played-", TABLE = "chunks";

/** @typedef {{second: Second, key: number, size: number, inMemory?: Kept}} Entry */

/** @template T @param {IDBRequest<T>} request @returns {Promise<T>} */
const resultOf = (request) => new Promise((done, failed) => {
  request.onsuccess = () => done(request.result);
  request.onerror = () => failed(request.error);
});

/**
 * Deletes the databases that closed pages have left. An open page holds the lock of its own.
 * Where there are no locks, the browser puts off the deletion until that page has closed.
 * @param {string} own
 */
async function deleteLeftovers(own) {
  const held = (await navigator.locks?.query())?.held?.map(({ name }) => name);
  for (const { name = "" } of await indexedDB.databases()) if (name.startsWith(PREFIX) && name !== own && !held?.includes(name)) indexedDB.deleteDatabase(name);
}

/** Makes a database of this page's own. @param {() => void} onLost called if the browser closes it, as when the site's data is cleared */
async function openDatabase(onLost) {
  const name = PREFIX + crypto.getRandomValues(new Uint32Array(2)).join("-");
  navigator.locks?.request(name, () => new Promise(() => {})).catch(() => {});
  const request = indexedDB.open(name);
  request.onupgradeneeded = () => request.result.createObjectStore(TABLE);
  const database = await resultOf(request);
  database.onclose = onLost;
  deleteLeftovers(name).catch(() => {});
  addEventListener("pagehide", () => {
    database.close();
    indexedDB.deleteDatabase(name);
  });
  return database;
}

export class Store {
  /** @type {Entry[]} */
  #entries = [];
  #keys = 0;
  #mostBytes;
  /** Undefined if the browser refuses. */
  #database = this.#open();

  constructor(mostBytes = KEPT_BYTES) {
    this.#mostBytes = mostBytes;
  }

  /** @returns {Promise<IDBDatabase | undefined>} */
  #open() {
    return openDatabase(() => {
      this.#entries = this.#entries.filter(({ inMemory }) => inMemory);
      this.#database = this.#open();
    }).catch(() => undefined);
  }

  /** @param {Kept} chunk */
  add(chunk) {
    const { seq, picture, timeMs, keyframe, afterEnd } = chunk;
    /** @type {Entry} */
    const entry = { second: { seq, picture, timeMs, keyframe, afterEnd }, key: this.#keys++, size: chunk.bytes.length, inMemory: chunk };
    this.#entries.push(entry);
    this.#trim();
    const bound = this.#mostBytes;
    this.#change((table) => entry.inMemory && table.put(entry.inMemory, entry.key)).then(() => (entry.inMemory = undefined), (error) => {
      if (error?.name !== "QuotaExceededError" || this.#mostBytes < bound) return;
      this.#mostBytes = Math.max(MEMORY_BYTES, Math.min(this.#mostBytes, SHARE_WHEN_FULL * sizeOf(this.#entries)));
      this.#trim();
    });
  }

  /** In the order in which they were played. */
  get seconds() {
    return this.#entries.map(({ second }) => second);
  }

  /** Gives a chunk with its signed header, or nothing if it is no longer kept. @param {{seq: number, picture: PictureName}} wanted @returns {Promise<Kept | undefined>} */
  async read({ seq, picture }) {
    const entry = this.#entries.find(({ second }) => second.seq === seq && second.picture === picture);
    if (!entry || entry.inMemory) return entry?.inMemory;
    const chunk = await this.#database.then((database) => database && resultOf(database.transaction(TABLE).objectStore(TABLE).get(entry.key))).catch(() => undefined);
    if (!chunk) this.#entries = this.#entries.filter((other) => other !== entry); // so that the other holders are asked for it
    return chunk;
  }

  #trim() {
    const old = beyond(this.#entries, KEPT_CHUNKS, this.#mostBytes);
    const unwritten = beyond(this.#entries.filter(({ inMemory }) => inMemory), MEMORY_CHUNKS, MEMORY_BYTES);
    const gone = new Set([...old, ...unwritten]);
    for (const entry of gone) entry.inMemory = undefined;
    this.#entries = this.#entries.filter((entry) => !gone.has(entry));
    if (old.length) this.#change((table) => table.delete(IDBKeyRange.upperBound(old[old.length - 1].key))).catch(() => {});
  }

  /** Settles when the storage has taken a change. @param {(table: IDBObjectStore) => unknown} change */
  async #change(change) {
    const transaction = (await this.#database)?.transaction(TABLE, "readwrite", { durability: "relaxed" });
    if (!transaction) throw new Error();
    change(transaction.objectStore(TABLE));
    await new Promise((done, failed) => {
      transaction.oncomplete = done;
      transaction.onabort = () => failed(transaction.error);
    });
  }
}

/** @param {Entry[]} entries */
const sizeOf = (entries) => entries.reduce((sum, { size }) => sum + size, 0);

/** The oldest entries, without which the rest are within two bounds. @param {Entry[]} entries @param {number} chunks @param {number} bytes */
function beyond(entries, chunks, bytes) {
  let count = 0;
  for (let left = sizeOf(entries); entries.length - count > chunks || left > bytes; ) left -= entries[count++].size;
  return entries.slice(0, count);
}
