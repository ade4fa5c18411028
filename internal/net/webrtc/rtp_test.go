package webrtc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
)

type exporter struct{ *secrets }

func (e exporter) ExportKeyingMaterial(label string, _ []byte, length int) ([]byte, error) {
	return e.export(label, length), nil
}

func TestRTPAgreesWithPionWhileItsNumbersWrap(t *testing.T) {
	t.Parallel()
	keys := &secrets{master: sealed(48), client: [32]byte(sealed(32)), server: [32]byte(sealed(32))}
	cfg := srtp.Config{Profile: srtp.ProtectionProfileAeadAes128Gcm}
	must(t, cfg.ExtractSessionKeysFromDTLS(exporter{keys}, false))
	in := sure(srtp.CreateContext(cfg.Keys.RemoteMasterKey, cfg.Keys.RemoteMasterSalt, cfg.Profile))
	out := sure(srtp.CreateContext(cfg.Keys.LocalMasterKey, cfg.Keys.LocalMasterSalt, cfg.Profile))
	program, data := newRTPSession(keys), sealed(20)
	var held [][]byte
	for i := range 140_000 {
		packet := slices.Concat(make([]byte, rtpHeaderSize), data, make([]byte, rtpTagSize))
		program.seal(packet)
		plain, err := in.DecryptRTP(nil, packet, nil)
		if err != nil || !bytes.HasSuffix(plain, data) {
			t.Fatalf("the browser cannot open packet %d: %v", i, err)
		}

		header := rtp.Header{Version: 2, SSRC: 0xfedcba98 + uint32(i%2), SequenceNumber: uint16(i/2 + 65_000*(i%2))}
		held = append(held, sure(out.EncryptRTP(nil, append(sure(header.Marshal()), data...), nil)))
		for len(held) > 0 && i%7 == 0 { // they come in reverse
			packet, held = held[len(held)-1], held[:len(held)-1]
			forged := bytes.Clone(packet)
			forged[i%len(forged)] ^= 0x40
			if program.open(forged) != nil || !bytes.Equal(program.open(packet), data) {
				t.Fatalf("the program is wrong about a packet near %d", i)
			}
		}
	}
}
