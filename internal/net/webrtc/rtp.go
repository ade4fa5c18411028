package webrtc

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
)

const (
	rtpHeaderSize = 12
	rtpTagSize    = 16
	rtpOverhead   = rtpHeaderSize + rtpTagSize

	// A packet claims to be 10 ms of PCMU, whose payload type is 0, from the source that carrier/js/sdp.js expects.
	samplesPerPacket = 80
	programSource    = 1
	// maxSources bounds the state that one browser can make the program keep. Firefox sends on eight tracks.
	maxSources = 16
)

// isRTP tells a link's RTP packets from its DTLS records.
func isRTP(data []byte) bool { return data[0] >= 0x80 }

// rtpSession wraps datagrams as SRTP packets. It is safe for concurrent use.
type rtpSession struct {
	sealing sync.Mutex
	out     *srtp.Context
	sealed  rtp.Header // reused, as is the next, so that a packet makes no garbage
	number  uint32

	opening sync.Mutex
	in      *srtp.Context
	opened  rtp.Header
	sources []uint32
}

func newRTPSession(keys *secrets) (r *rtpSession, err error) {
	cfg := srtp.Config{Profile: srtp.ProtectionProfileAeadAes128Gcm}
	if err = cfg.ExtractSessionKeysFromDTLS(keys, true); err != nil {
		return nil, err
	}
	r = new(rtpSession)
	if r.out, err = srtp.CreateContext(cfg.Keys.LocalMasterKey, cfg.Keys.LocalMasterSalt, cfg.Profile); err != nil {
		return nil, err
	}
	r.in, err = srtp.CreateContext(cfg.Keys.RemoteMasterKey, cfg.Keys.RemoteMasterSalt, cfg.Profile) // the lane rejects replays
	return r, err
}

// seal makes a packet, in place, of a datagram that has room for the header before it and for the tag after it.
func (r *rtpSession) seal(packet []byte) {
	r.sealing.Lock()
	defer r.sealing.Unlock()
	r.number++
	packet[0], packet[1] = 0x80, 0
	binary.BigEndian.PutUint16(packet[2:], uint16(r.number))
	binary.BigEndian.PutUint32(packet[4:], r.number*samplesPerPacket)
	binary.BigEndian.PutUint32(packet[8:], programSource)
	_, _ = r.out.EncryptRTP(packet, packet[:len(packet)-rtpTagSize], &r.sealed) // it fails only after 2^48 packets
}

// open decrypts a packet in place and returns its datagram. It returns nil for RTCP and for a forgery.
func (r *rtpSession) open(packet []byte) []byte {
	if len(packet) <= rtpOverhead || packet[1]&0x7f != 0 {
		return nil
	}
	r.opening.Lock()
	defer r.opening.Unlock()
	source := binary.BigEndian.Uint32(packet[8:])
	known := slices.Contains(r.sources, source)
	if !known && len(r.sources) == maxSources {
		return nil
	}
	plain, err := r.in.DecryptRTP(packet, packet, &r.opened)
	if err != nil || r.opened.Padding || r.opened.Extension {
		return nil
	}
	if !known {
		r.sources = append(r.sources, source)
	}
	return plain[r.opened.MarshalSize():]
}
