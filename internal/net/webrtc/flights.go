package webrtc

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/crypto/hash"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
	"github.com/pion/dtls/v3/pkg/crypto/signature"
	"github.com/pion/dtls/v3/pkg/crypto/signaturehash"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/extension"
	dtls "github.com/pion/dtls/v3/pkg/protocol/handshake"
)

// cipherSuite is TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, which every browser must have (RFC 8827).
const cipherSuite = 0xc02b

var errBadFlight = errors.New("the browser's flight does not answer the ClientHello")

// flights are the messages of a DTLS 1.2 client that knows one cipher suite and one curve (RFC 6347):
//
//	program: ClientHello
//	browser: ServerHello, Certificate, ServerKeyExchange, CertificateRequest, ServerHelloDone
//	program: Certificate, ClientKeyExchange, CertificateVerify, ChangeCipherSpec, Finished
//	browser: ChangeCipherSpec, Finished
//
// The browser's certificate and signature are not checked, since anyone can make those. It proves who it is in the lane's handshake.
type flights struct {
	hello      dtls.MessageClientHello
	heard      fragments
	transcript []byte

	messages [][]byte // of the newest flight, without Finished
	finished []byte   // nil until the last flight
	said     uint16   // messages so far
	records  uint64   // unsealed ones so far
}

// sure is for errors that only a wrong constant in this package can cause.
func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (f *flights) begin(withRTP bool) {
	f.hello = dtls.MessageClientHello{
		Version: protocol.Version1_2, CipherSuiteIDs: []uint16{cipherSuite}, CompressionMethods: []*protocol.CompressionMethod{{}},
		Extensions: []extension.Extension{
			&extension.SupportedSignatureAlgorithms{SignatureHashAlgorithms: signaturehash.Algorithms()},
			&extension.RenegotiationInfo{},
			&extension.SupportedEllipticCurves{EllipticCurves: []elliptic.Curve{elliptic.P256}},
			&extension.SupportedPointFormats{PointFormats: []elliptic.CurvePointFormat{elliptic.CurvePointFormatUncompressed}},
			&extension.UseExtendedMasterSecret{Supported: true},
		},
	}
	if withRTP {
		f.hello.Extensions = append(f.hello.Extensions, &extension.UseSRTP{ProtectionProfiles: []extension.SRTPProtectionProfile{extension.SRTP_AEAD_AES_128_GCM}})
	}
	_ = f.hello.Random.Populate() // crypto/rand never fails
	f.messages = [][]byte{f.say(&f.hello)}
}

// say encodes the next message, and adds it to the transcript.
func (f *flights) say(m dtls.Message) []byte {
	raw := sure((&dtls.Handshake{Header: dtls.Header{MessageSequence: f.said}, Message: m}).Marshal())
	f.said, f.transcript = f.said+1, append(f.transcript, raw...)
	return raw
}

// datagram returns the unsealed part of the newest flight. Its records have new numbers each time, or the browser would ignore a repeat.
func (f *flights) datagram() (data []byte) {
	add := func(kind byte, body []byte) {
		data = append(appendRecordHeader(data, kind, f.records, len(body)), body...)
		f.records++
	}
	for _, m := range f.messages {
		add(handshakeRecord, m)
	}
	if f.finished != nil {
		add(changeCipherRecord, []byte{1})
	}
	return data
}

// answer makes the next flight, once the browser's is whole. It returns no keys if the browser only wants the ClientHello again, with a cookie.
func (f *flights) answer() (*secrets, error) {
	heard := f.heard.flight()
	f.heard = fragments{first: f.heard.first + uint16(len(heard))}
	var cookie dtls.MessageHelloVerifyRequest
	if f.said == 1 && cookie.Unmarshal(heard.body(dtls.TypeHelloVerifyRequest)) == nil {
		f.hello.Cookie, f.transcript = cookie.Cookie, nil
		f.messages = [][]byte{f.say(&f.hello)}
		return nil, nil
	}

	var hello dtls.MessageServerHello
	if hello.Unmarshal(heard.body(dtls.TypeServerHello)) != nil || *hello.CipherSuiteID != cipherSuite {
		return nil, errBadFlight
	}
	public, shared, err := agree(heard.body(dtls.TypeServerKeyExchange))
	if err != nil {
		return nil, err
	}
	f.transcript = append(f.transcript, slices.Concat(heard...)...)
	own := certificate()
	f.messages = [][]byte{f.say(&dtls.MessageCertificate{Certificate: own.Certificate}), f.say(&dtls.MessageClientKeyExchange{PublicKey: public})}

	s, digest := &secrets{client: f.hello.Random.MarshalFixed(), server: hello.Random.MarshalFixed()}, sha256.Sum256(f.transcript)
	if slices.ContainsFunc(hello.Extensions, func(e extension.Extension) bool { return e.TypeValue() == extension.UseExtendedMasterSecretTypeValue }) {
		s.master = sure(prf.ExtendedMasterSecret(shared, digest[:], sha256.New))
	} else {
		s.master = sure(prf.MasterSecret(shared, s.client[:], s.server[:], sha256.New))
	}
	signed := sure(ecdsa.SignASN1(rand.Reader, own.PrivateKey.(*ecdsa.PrivateKey), digest[:]))
	f.messages = append(f.messages, f.say(&dtls.MessageCertificateVerify{HashAlgorithm: hash.SHA256, SignatureAlgorithm: signature.ECDSA, Signature: signed}))
	f.finished = f.say(&dtls.MessageFinished{VerifyData: sure(prf.VerifyDataClient(s.master, f.transcript, sha256.New))})
	return s, nil
}

// agree answers a ServerKeyExchange with a new public key, and returns the secret that the two make.
func agree(exchange []byte) (public, shared []byte, err error) {
	const keyAt, keyBytes = 4, 65 // after the curve's name and the key's length
	if len(exchange) < keyAt+keyBytes {
		return nil, nil, errBadFlight
	}
	theirs, err := ecdh.P256().NewPublicKey(exchange[keyAt:][:keyBytes])
	if err != nil {
		return nil, nil, err
	}
	own := sure(ecdh.P256().GenerateKey(rand.Reader))
	shared, err = own.ECDH(theirs)
	return own.PublicKey().Bytes(), shared, err
}

// secrets are what a handshake has agreed on.
type secrets struct {
	master         []byte
	client, server [dtls.RandomLength]byte
}

// export returns keys for another protocol (RFC 5705).
func (s *secrets) export(label string, length int) []byte {
	return sure(prf.PHash(s.master, slices.Concat([]byte(label), s.client[:], s.server[:]), length, sha256.New))
}
