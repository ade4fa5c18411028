package webrtc

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"sync"
)

// Every program shows the same certificate, whose key anyone can derive. Browsers insist on DTLS, but
// nothing here relies on it: lanes have their own handshake, and the stream is signed. So an address is
// all that a browser needs, and a published page cannot go stale when a peer restarts or loses its disk.
// The certificate's hash is in carrier/js/sdp.js. See journal/webrtc-certificate.md.
const (
	keyLabel       = "umbra webrtc certificate 1"
	certificateDER = "MIIBDjCBtaADAgECAgEBMAoGCCqGSM49BAMCMBAxDjAMBgNVBAMTBXVtYnJhMCAXDTIwMDEwMTAwMDAwMFoYDzk5OTkxMjMxMjM1OTU5WjAQ" +
		"MQ4wDAYDVQQDEwV1bWJyYTBZMBMGByqGSM49AgEGCCqGSM49AwEHA0IABPyPChl7mfrDbzC9B6wTPgfwbX2crL23YWRQR3drWDqb+seeMBaJDDV02ucd" +
		"BijfMmb8JiZvXAhAmEYHC3+d6+QwCgYIKoZIzj0EAwIDSAAwRQIhAPLEBUQDBoslIlNI/U5m3QOvUi99dnO3QBC+comLelKqAiANqibQ+rH0WwU8X07L" +
		"ZOzzqNickql9j+h1GWwAOJyISg=="
)

var certificate = sync.OnceValue(func() tls.Certificate {
	secret := sha256.Sum256([]byte(keyLabel))
	key, _ := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:]) // a test checks both constants
	der, _ := base64.StdEncoding.DecodeString(certificateDER)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
})
