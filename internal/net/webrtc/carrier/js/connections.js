// The page's part of the carrier. Only a page may make peer connections, so it makes them as the Worker asks.
// RTP goes straight between the network and the Worker, so a busy or hidden page does not hold up a relay.

import {Clock} from './clock.js';
import {candidate, describe, pack, programEnd, sectionsOf, unpack} from './sdp.js';

// A datagram is dropped if this many bytes are waiting for the data channel.
const maxBuffered = 64 << 10;
// How long the answers of STUN servers are waited for.
const probeMs = 2000;
// How long a connection to a neighbour waits for its IPv6 address, once it has its name.
const ipv6Ms = 500;

// Chromium allows a page 500 connections, and counts closed ones until it collects them. A large
// buffer, which takes no memory while it is untouched, makes it collect.
const collectEvery = 100;
const collectBytes = 128 << 20;
let made = 0;

/** @param {string[]} stun */
function newConnection(stun) {
  if (++made % collectEvery === 0) new ArrayBuffer(collectBytes);
  return new RTCPeerConnection({bundlePolicy: 'max-bundle', iceServers: stun.map(address => ({urls: `stun:${address}`}))});
}

/** @param {RTCIceCandidate | null} own */
function fieldsOf(own) {
  const [, , protocol, , host, port, , type] = own?.candidate.split(' ') ?? [];
  return {udp: protocol?.toLowerCase() === 'udp', host, port: Number(port), type};
}

/**
 * Calls found with each port at which a STUN server has seen the connection. If none
 * is reported, the computer has no NAT, and it is called with the connection's own port.
 * @param {RTCPeerConnection} pc
 * @param {(port: number) => void} found
 */
function watchPorts(pc, found) {
  let own = 0;
  let seen = false;
  pc.onicecandidate = ({candidate}) => {
    const {udp, host, port, type} = fieldsOf(candidate);
    if (udp && type === 'host' && !host.endsWith('.local')) own ||= port;
    if (type === 'srflx') seen = true;
    if (type === 'srflx' && udp) found(port);
    else if (!candidate && !seen && own) found(own);
  };
}

/**
 * Finds where a neighbour can reach the connection: at the random name that the browser announces on the LAN, and at its public IPv6 address.
 * @param {RTCPeerConnection} pc
 * @param {boolean} expectsIPv6 whether it has a STUN server in that family
 * @returns {Promise<{name: string, port: number, ipv6: string}>}
 */
function whereIndoors(pc, expectsIPv6) {
  const found = {name: '', port: 0, ipv6: ''};
  return new Promise(done => pc.addEventListener('icecandidate', ({candidate}) => {
    const {udp, host, port, type} = fieldsOf(candidate);
    if (udp && type === 'host' && !found.port) {
      Object.assign(found, {name: host, port});
      setTimeout(done, ipv6Ms, found);
    }
    if (udp && /^[23]\w{3}:/.test(host)) found.ipv6 ||= `[${host}]:${port}`;
    if (!candidate || found.port && (found.ipv6 || !expectsIPv6)) done(found);
  }));
}

/**
 * Completes a connection to a program.
 * @param {RTCPeerConnection} pc
 * @param {import('./sdp.js').End} end
 * @param {string[]} candidates
 */
async function reachProgram(pc, end, candidates) {
  if (!pc.localDescription) await pc.setLocalDescription();
  await pc.setRemoteDescription({type: 'answer', sdp: describe(end, sectionsOf(ownSDP(pc)), {candidates, setup: 'active', lite: true})});
}

/** @param {RTCPeerConnection} pc */
function ownSDP(pc) {
  return pc.localDescription?.sdp ?? '';
}

/** One peer connection that carries datagrams. */
class Connection {
  /** @type {RTCDataChannel | undefined} */
  channel;
  /** @type {MediaStreamTrack[]} */
  #tracks = [];

  /**
   * @param {Shared} shared
   * @param {number} id
   * @param {string[]} stun
   */
  constructor(shared, id, stun) {
    this.shared = shared;
    this.id = id;
    const pc = this.pc = newConnection(stun);
    pc.onconnectionstatechange = () => {
      if (pc.connectionState === 'failed') shared.close(id, '');
      if (pc.connectionState !== 'connected' || this.opened) return;
      const transport = pc.sctp?.transport ?? pc.getReceivers()[0].transport;
      transport?.addEventListener('statechange', () => transport.state === 'closed' && shared.close(id, ''));
      if (this.#tracks.length) this.#open();
    };
    /** @type {Promise<number>} */
    const seenAt = new Promise(found => watchPorts(pc, found));
    this.prepared = seenAt.then(port => stun.length && shared.post({op: 'prepared', id, port, description: pack(ownSDP(pc))}));
  }

  #open() {
    if (!this.opened) this.shared.post({op: 'open', id: this.id, byRTP: this.#tracks.length > 0});
    this.opened = true;
  }

  /**
   * @param {RTCRtpSender | RTCRtpReceiver} half
   * @param {boolean} sending
   */
  #transform(half, sending) {
    half.transform ??= new RTCRtpScriptTransform(this.shared.worker, {id: this.id, sending});
  }

  #addTracks() {
    if (!this.shared.sendsRTP()) return;
    const {tracks, silence} = this.shared.clock.tracks();
    if (silence) this.shared.post({op: 'silence', id: this.id, silence}, [silence]);
    for (const track of this.#tracks = tracks) this.#transform(this.pc.addTrack(track), true);
    for (const receiver of this.pc.getReceivers()) this.#transform(receiver, false);
  }

  /** @param {number} count the RTP streams that the connection must be able to receive */
  #addReceivers(count) {
    while (this.pc.getTransceivers().length < count) this.#transform(this.pc.addTransceiver('audio', {direction: 'recvonly'}).receiver, false);
  }

  #addChannel() {
    const channel = this.channel = this.pc.createDataChannel('', {negotiated: true, id: 0, ordered: false, maxRetransmits: 0});
    channel.binaryType = 'arraybuffer';
    channel.onopen = () => this.#open();
    channel.onclose = () => this.shared.close(this.id, '');
    channel.onmessage = ({data}) => data instanceof ArrayBuffer && this.shared.post({op: 'datagram', id: this.id, data}, [data]);
  }

  /** Adds what this end sends with, and room for one stream from the other. */
  #addOwn() {
    this.#addTracks();
    this.#addReceivers(this.shared.receivesRTP ? 1 : 0);
    if (!this.#tracks.length) this.#addChannel();
  }

  /** What the connection asks of a program. */
  #mode() {
    return this.#tracks.length ? 'r' : this.shared.receivesRTP ? 'm' : 'c';
  }

  /** @param {Extract<Carrier.Request, {op: 'dial'}>} request */
  dial({address, tcp, via, target}) {
    this.#addOwn();
    // An introducer is a second candidate. It never answers, but tells the program where the check came from.
    return reachProgram(this.pc, programEnd(this.#mode(), target), [candidate(address, {tcp}), ...(via ? [candidate(via, {rank: 1})] : [])]);
  }

  offer() {
    this.#addOwn();
    return this.pc.setLocalDescription();
  }

  /**
   * Takes another browser's answer.
   * @param {string} description
   * @param {string[]} candidates
   */
  async meet(description, candidates) {
    const end = unpack(description);
    if (!end) return this.shared.close(this.id, '');
    const needsChannel = !end.sources.length && !this.channel;
    if (end.sources.length > this.pc.getTransceivers().length || needsChannel) {
      this.#addReceivers(end.sources.length);
      if (needsChannel) this.#addChannel();
      await this.pc.setLocalDescription(); // it keeps the port, the password and the sources that the other end was told
    }
    await this.pc.setRemoteDescription({type: 'answer', sdp: describe(end, sectionsOf(ownSDP(this.pc)), {candidates, setup: 'passive'})});
  }

  /** @param {string} description of another browser's offer */
  async #takeOffer(description) {
    const end = unpack(description);
    if (!end) return this.shared.close(this.id, '');
    this.#addTracks();
    this.pc.ontrack = ({receiver}) => this.#transform(receiver, false);
    const sections = Array.from({length: Math.max(this.#tracks.length, end.sources.length)}, (_, i) => ({audio: true, mid: `${i}`, sends: i < this.#tracks.length}));
    if (!end.sources.length || !this.#tracks.length) {
      this.#addChannel();
      sections.push({audio: false, mid: `${sections.length}`, sends: false});
    }
    await this.pc.setRemoteDescription({type: 'offer', sdp: describe(end, sections, {candidates: [], setup: 'active'})});
    await this.pc.setLocalDescription();
  }

  /** @param {string[]} candidates */
  async #try(candidates) {
    for (const line of candidates) await this.pc.addIceCandidate({candidate: line.slice('a='.length), sdpMLineIndex: 0});
  }

  /** @param {{address: string, description: string}} offer */
  async answer({address, description}) {
    await this.#takeOffer(description);
    // Chromium stops asking for its port once a check has succeeded, as one does at once with a near peer that has no NAT.
    // That peer would then never get the answer, so the checks wait for the port.
    await this.prepared;
    await this.#try([candidate(address)]);
  }

  /** @param {Extract<Carrier.Request, {op: 'prepare'}>} request */
  async prepare({description, stun}) {
    const where = whereIndoors(this.pc, stun.length > 0);
    await (description ? this.#takeOffer(description) : this.offer());
    this.shared.post({op: 'card', id: this.id, ...await where, description: pack(ownSDP(this.pc))});
  }

  /** @param {Extract<Carrier.Request, {op: 'approach'}>} request */
  approach({addresses, token, description}) {
    const candidates = addresses.map((address, rank) => candidate(address, {rank}));
    if (token) return reachProgram(this.pc, programEnd(this.#mode(), '', token), candidates);
    return this.pc.remoteDescription ? this.#try(candidates) : this.meet(description, candidates);
  }

  close() {
    this.pc.close();
    for (const track of this.#tracks) track.stop();
  }
}

/** What the connections have in common. */
class Shared {
  /** @type {Map<number, Connection>} */
  #connections = new Map();
  receivesRTP = 'RTCRtpScriptTransform' in self;

  /**
   * @param {Worker} worker
   * @param {MessagePort} port
   * @param {boolean} relay
   */
  constructor(worker, port, relay) {
    this.worker = worker;
    this.port = port;
    this.clock = new Clock(relay && this.receivesRTP);
    this.#tellAbilities();
    port.onmessage = (/** @type {MessageEvent<Carrier.Request>} */ {data}) => {
      this.#serve(data).catch(error => 'id' in data && this.close(data.id, String(error)));
    };
  }

  /** A program that is told of the close frees the slot at once. */
  closeAll() {
    for (const connection of this.#connections.values()) connection.close();
  }

  sendsRTP() {
    return this.receivesRTP && this.clock.running;
  }

  #tellAbilities() {
    this.post({op: 'abilities', sends: this.sendsRTP(), receives: this.receivesRTP, paced: this.clock.paced});
  }

  /**
   * @param {Carrier.Event} event
   * @param {Transferable[]} transfer
   */
  post(event, transfer = []) {
    this.port.postMessage(event, transfer);
  }

  /**
   * @param {number} id
   * @param {string} failure
   */
  close(id, failure) {
    this.#connections.get(id)?.close();
    this.#connections.delete(id);
    this.post({op: 'closed', id, failure});
  }

  /** @param {{id: number, stun: string[]}} request */
  #add({id, stun}) {
    const connection = new Connection(this, id, stun);
    this.#connections.set(id, connection);
    return connection;
  }

  /** @param {Carrier.Request} request */
  async #serve(request) {
    switch (request.op) {
      case 'send': {
        const channel = this.#connections.get(request.id)?.channel;
        if (channel?.readyState === 'open' && channel.bufferedAmount < maxBuffered) channel.send(request.data);
        return;
      }
      case 'dial': return this.#add(request).dial(request);
      case 'offer': return this.#add(request).offer();
      case 'answer': return this.#add(request).answer(request);
      case 'meet': return this.#connections.get(request.id)?.meet(request.description, [candidate(request.address)]);
      case 'prepare': return this.#add(request).prepare(request);
      case 'approach': return this.#connections.get(request.id)?.approach(request);
      case 'close': return this.close(request.id, '');
      case 'probe': return this.#probe(request.stun);
      case 'stopRTP':
        this.receivesRTP = false;
        return this.#tellAbilities();
    }
  }

  /** @param {string[]} stun */
  async #probe(stun) {
    const pc = newConnection(stun);
    const ports = new Set();
    watchPorts(pc, port => ports.add(port).size > 1 && this.post({op: 'probed', ports: ports.size}));
    setTimeout(() => {
      pc.close();
      if (ports.size) this.post({op: 'probed', ports: ports.size});
    }, probeMs);
    pc.createDataChannel('');
    await reachProgram(pc, programEnd('p', ''), stun.map((address, rank) => candidate(address, {rank})));
  }
}

/**
 * Makes the connections that the node in a Worker asks for. The Worker gives the returned port to openLinks.
 * @param {Worker} worker
 * @param {{relay: boolean}} options relay is false on a phone, which is spared the paced tracks
 * @returns {{port: MessagePort, hangUp: () => void}}
 */
export function serveConnections(worker, {relay}) {
  const {port1, port2} = new MessageChannel();
  const shared = new Shared(worker, port1, relay);
  return {port: port2, hangUp: () => shared.closeAll()};
}

/**
 * Opens a reliable, ordered channel to an open program, whose messages may have up to 16 kB. Closing the channel closes its connection.
 * @param {string} address as HOST:PORT, with an IPv6 host in brackets
 * @param {{tcp?: boolean}} options
 * @returns {RTCDataChannel}
 */
export function openStream(address, {tcp = false} = {}) {
  const pc = newConnection([]);
  const channel = pc.createDataChannel('', {negotiated: true, id: 0});
  channel.binaryType = 'arraybuffer';
  for (const type of ['closing', 'close']) channel.addEventListener(type, () => pc.close());
  pc.onconnectionstatechange = () => pc.connectionState === 'failed' && channel.close();
  reachProgram(pc, programEnd('s', ''), [candidate(address, {tcp})]).catch(() => channel.close());
  return channel;
}
