// The Worker's part of the carrier. It stands between package carrier and the page's connections, and handles their RTP.

import {eachFrame, FrameSender} from './frames.js';

// A connection that was opened ahead of the node is closed if the node has not used it by then.
const earlyMs = 10000;
// A datagram has its connection's ID and its length before it, and is dropped if it is longer than any that a peer sends.
const headerBytes = 6;
const maxDatagram = 1500;

/** @typedef {{sender: FrameSender, byRTP?: boolean, stops: (() => void)[]}} Link byRTP is unset until it is open */

class Links {
  /** @type {Map<number, Link>} */
  #links = new Map();
  /** @type {Map<string, number>} */
  #early = new Map();
  #lastID = 0;
  #port;
  /** @type {Carrier.Listener | undefined} */
  #listener;
  /** @type {[boolean, boolean, boolean]} */
  #abilities = [false, true, false];

  /** What has arrived since the node's last turn. A turn costs more than a datagram, so it waits for those that are already queued. */
  inbox = new Uint8Array(32 << 10);
  #inboxView = new DataView(this.inbox.buffer);
  #filled = 0;
  #afterQueued = new MessageChannel();

  /** @param {MessagePort} port */
  constructor(port) {
    this.#port = port;
    port.onmessage = ({data}) => this.#onEvent(data);
    this.#afterQueued.port1.onmessage = () => this.#handOver();
    self.onrtctransform = ({transformer}) => {
      const {id, sending} = transformer.options;
      const link = this.#links.get(id);
      link?.stops.push(sending ? link.sender.addTrack(transformer) : eachFrame(transformer.readable, frame => this.#deliver(id, frame.data)));
    };
  }

  /**
   * Starts the connection to an open program while the node is still loading.
   * @param {string} address as HOST:PORT, with an IPv6 host in brackets
   */
  open(address) {
    if (this.#early.has(address)) return;
    const id = this.start({op: 'dial', address, tcp: false, via: '', target: '', stun: []});
    this.#early.set(address, id);
    setTimeout(() => this.#early.delete(address) && this.close(id), earlyMs);
  }

  // The rest is for package carrier.

  /** @param {Carrier.Listener} listener */
  listen(listener) {
    this.#listener = listener;
    queueMicrotask(() => listener.abilities(...this.#abilities));
  }

  /**
   * Asks the page for a connection, and returns its ID.
   * @param {Carrier.Start} request
   */
  start(request) {
    if (request.op === 'dial' && !request.tcp && !request.via && !request.stun.length) {
      const id = this.#early.get(request.address) ?? 0;
      const link = this.#links.get(id);
      this.#early.delete(request.address);
      if (link?.byRTP !== undefined) queueMicrotask(() => this.#listener?.open(id));
      if (link) return id;
    }
    const id = ++this.#lastID;
    this.#links.set(id, {sender: new FrameSender(), stops: []});
    this.post({...request, id});
    return id;
  }

  /**
   * @param {Carrier.Request} request
   * @param {Transferable[]} transfer
   */
  post(request, transfer = []) {
    this.#port.postMessage(request, transfer);
  }

  /** @param {number} id */
  close(id) {
    if (this.#forget(id)) this.post({op: 'close', id});
  }

  /** @param {number} id */
  #forget(id) {
    const link = this.#links.get(id);
    link?.sender.close();
    link?.stops.forEach(stop => stop());
    return this.#links.delete(id);
  }

  /**
   * @param {Uint8Array<ArrayBuffer>} batch datagrams, each after its connection's ID and its length
   * @param {number} size
   */
  send(batch, size) {
    const view = new DataView(batch.buffer);
    /** @type {Set<FrameSender>} */
    const senders = new Set();
    for (let at = 0; at < size;) {
      const id = view.getUint32(at);
      const data = batch.buffer.slice(at + headerBytes, at += headerBytes + view.getUint16(at + 4));
      const link = this.#links.get(id);
      if (link?.byRTP) {
        link.sender.queue(data);
        senders.add(link.sender);
      } else {
        this.post({op: 'send', id, data}, [data]);
      }
    }
    for (const sender of senders) sender.flush();
  }

  /**
   * @param {number} id
   * @param {ArrayBuffer} data
   */
  #deliver(id, data) {
    if (data.byteLength > maxDatagram) return;
    if (this.#filled + headerBytes + data.byteLength > this.inbox.length) this.#handOver();
    if (this.#filled === 0) this.#afterQueued.port2.postMessage(null);
    this.#inboxView.setUint32(this.#filled, id);
    this.#inboxView.setUint16(this.#filled + 4, data.byteLength);
    this.inbox.set(new Uint8Array(data), this.#filled + headerBytes);
    this.#filled += headerBytes + data.byteLength;
  }

  #handOver() {
    const size = this.#filled;
    this.#filled = 0;
    if (size) this.#listener?.datagrams(size);
  }

  /** @param {Carrier.Event} event */
  #onEvent(event) {
    const link = 'id' in event ? this.#links.get(event.id) : undefined;
    switch (event.op) {
      case 'datagram': return this.#deliver(event.id, event.data);
      case 'silence': return link?.sender.makeFramesWith(event.silence);
      case 'prepared': return this.#listener?.prepared(event.id, event.port, event.description);
      case 'card': return this.#listener?.card(event.id, event.name, event.port, event.ipv6, event.description);
      case 'probed': return this.#listener?.probed(event.ports);
      case 'closed':
        this.#handOver();
        if (this.#forget(event.id)) this.#listener?.closed(event.id, event.failure);
        return;
      case 'abilities':
        this.#abilities = [event.sends, event.receives, event.paced];
        return this.#listener?.abilities(...this.#abilities);
      case 'open':
        if (!link) return;
        link.byRTP = event.byRTP;
        link.sender.flush(); // this orders its first frames
        return this.#listener?.open(event.id);
    }
  }
}

/**
 * Returns what carrier.New needs. It takes the Worker's rtctransform events, so call it before the page makes any connection.
 * @param {MessagePort} port from serveConnections
 */
export function openLinks(port) {
  return new Links(port);
}
