// Session descriptions for the other end of a connection, made from the few facts that matter. The browser's own are never edited.

/**
 * @typedef {object} End
 * @property {string} ufrag
 * @property {string} password
 * @property {string} fingerprint SHA-256, in base64
 * @property {number[]} sources of the RTP streams that it sends
 */
/**
 * @typedef {object} Section
 * @property {boolean} audio otherwise it is the data channel
 * @property {string} mid
 * @property {boolean} sends whether this end does
 */

// Every program has these. They are also in package webrtc, which says why they need not be secret.
const programFingerprint = 'n3qgtEQeb8vuIBHP0JCKoE9ZpfHS0uIPDixz7dqKFQY';
const programPassword = 'umbra+has+no+ice+secret';

// A program answers an unproven address with no more bytes than it got, so a check must outweigh its answer and the ClientHello.
const ufragLength = 200;

function randomToken() {
  return btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(12)))).slice(0, 15);
}

/**
 * Describes a program. What the browser wants of it goes in its ICE user name.
 * @param {'r' | 'm' | 'c' | 's' | 'p'} mode see package webrtc
 * @param {string} target in hex, the ID of a program that needs an introduction
 * @param {string} token names the connection. A program on the LAN has chosen it.
 * @returns {End}
 */
export function programEnd(mode, target, token = randomToken()) {
  const ufrag = (mode + token + target).padEnd(ufragLength, '0');
  return {ufrag, password: programPassword, fingerprint: programFingerprint, sources: mode === 'r' || mode === 'm' ? [1] : []};
}

/**
 * Packs what another browser needs to know of this browser's description.
 * @param {string} sdp
 */
export function pack(sdp) {
  const field = (/** @type {string} */ name) => new RegExp(`^a=${name}(.*)`, 'm').exec(sdp)?.[1] ?? '';
  const hash = field('fingerprint:sha-256 ').split(':').map(byte => parseInt(byte, 16));
  const sources = sdp.split(/^m=/m).filter(sends).map(section => Number(/^a=ssrc:(\d+)/m.exec(section)?.[1]).toString(36));
  return [field('ice-ufrag:'), field('ice-pwd:'), btoa(String.fromCharCode(...hash)).slice(0, 43), ...sources].join(' ');
}

/**
 * Reads what pack wrote. It comes from a stranger, so nothing else may get into a description.
 * @param {string} text
 * @returns {End | undefined}
 */
export function unpack(text) {
  if (!/^[A-Za-z0-9+/]{4,32} [A-Za-z0-9+/]{22,64} [A-Za-z0-9+/]{43}( [0-9a-z]{1,7}){0,8}$/.test(text)) return undefined;
  const [ufrag, password, fingerprint, ...sources] = text.split(' ');
  return {ufrag, password, fingerprint, sources: sources.map(source => parseInt(source, 36))};
}

/** @param {string} section */
function sends(section) {
  return section.startsWith('audio') && /^a=(sendrecv|sendonly)/m.test(section);
}

/**
 * Lists the sections of the browser's own offer.
 * @param {string} sdp
 * @returns {Section[]}
 */
export function sectionsOf(sdp) {
  return sdp.split(/^m=/m).slice(1).map(section => ({audio: section.startsWith('audio'), mid: /^a=mid:(.*)/m.exec(section)?.[1] ?? '', sends: sends(section)}));
}

/**
 * Makes an ICE candidate.
 * @param {string} address as HOST:PORT, with an IPv6 host in brackets
 * @param {{tcp?: boolean, rank?: number}} options a higher rank is tried later
 */
export function candidate(address, {tcp = false, rank = 0} = {}) {
  const colon = address.lastIndexOf(':');
  const host = address.slice(0, colon).replace(/[[\]]/g, '');
  return `a=candidate:${rank + 1} 1 ${tcp ? 'tcp' : 'udp'} ${2130706431 - rank * 2 ** 24} ${host} ${address.slice(colon + 1)} typ host${tcp ? ' tcptype passive' : ''}`;
}

/**
 * Makes the other end's description.
 * @param {End} end
 * @param {Section[]} sections as this end has them
 * @param {{candidates: string[], setup: 'active' | 'passive', lite?: boolean}} options the active end is the DTLS client
 */
export function describe(end, sections, {candidates, setup, lite = false}) {
  const hash = [...atob(end.fingerprint)].map(byte => byte.charCodeAt(0).toString(16).padStart(2, '0').toUpperCase()).join(':');
  const lines = ['v=0', 'o=- 1 1 IN IP4 0.0.0.0', 's=-', 't=0 0', ...(lite ? ['a=ice-lite'] : []), `a=group:BUNDLE ${sections.map(s => s.mid).join(' ')}`];
  const sources = [...end.sources];
  for (const section of sections) {
    lines.push(
      section.audio ? 'm=audio 9 UDP/TLS/RTP/SAVPF 0' : 'm=application 9 UDP/DTLS/SCTP webrtc-datachannel',
      'c=IN IP4 0.0.0.0', `a=mid:${section.mid}`, `a=ice-ufrag:${end.ufrag}`, `a=ice-pwd:${end.password}`,
      `a=fingerprint:sha-256 ${hash}`, `a=setup:${setup}`, ...(section === sections[0] ? candidates : []));
    if (!section.audio) {
      lines.push('a=sctp-port:5000');
      continue;
    }
    // No header extension and no feedback is named, so the browser has nothing to run a congestion controller on.
    const source = sources.shift();
    lines.push('a=rtcp-mux', 'a=rtpmap:0 PCMU/8000', 'a=ptime:10');
    if (source === undefined) lines.push(section.sends ? 'a=recvonly' : 'a=inactive');
    else lines.push(section.sends ? 'a=sendrecv' : 'a=sendonly', `a=ssrc:${source} cname:umbra`);
  }
  return lines.join('\r\n') + '\r\n';
}
