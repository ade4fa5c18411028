package webrtc

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"github.com/pion/dtls/v3/pkg/crypto/prf"
)

// A DTLS 1.2 record under AES-GCM (RFC 6347 and RFC 5288):
//
//	type(1) version(2) epoch(2) number(6) length(2) nonce(8) | body | tag(16)
const (
	recordHeaderSize = 13
	recordPrefix     = recordHeaderSize + 8
	recordTagSize    = 16

	changeCipherRecord = 20
	alertRecord        = 21
	handshakeRecord    = 22
	dataRecord         = 23
	dtls12             = 0xfefd

	// firstRecord is in the first epoch that has keys.
	firstRecord = 1 << 48
)

// records seals and opens DTLS records in place, with the keys of a finished handshake. pion/dtls would
// need two goroutines for each connection, and a copy and a system call for each record. It is not safe for concurrent use.
type records struct {
	out, in        cipher.AEAD
	outSalt        [4]byte
	inSalt         [4]byte
	next           uint64
	nonce          [12]byte // reused, as is the next, so that a record makes no garbage
	associatedData [recordHeaderSize]byte
}

func newRecords(s *secrets) *records {
	const keyBytes, saltBytes = 16, 4
	keys := sure(prf.GenerateEncryptionKeys(s.master, s.client[:], s.server[:], 0, keyBytes, saltBytes, sha256.New))
	return &records{
		out: gcm(keys.ClientWriteKey), outSalt: [saltBytes]byte(keys.ClientWriteIV),
		in: gcm(keys.ServerWriteKey), inSalt: [saltBytes]byte(keys.ServerWriteIV), next: firstRecord,
	}
}

// appendRecordHeader takes a number that begins with the epoch.
func appendRecordHeader(to []byte, kind byte, number uint64, length int) []byte {
	to = binary.BigEndian.AppendUint16(append(to, kind), dtls12)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(to, number), uint16(length))
}

// prepare sets the nonce and the associated data for a record.
func (r *records) prepare(record []byte, salt [4]byte) {
	copy(r.nonce[:], salt[:])
	copy(r.nonce[4:], record[recordHeaderSize:recordPrefix])
	copy(r.associatedData[:], record[3:11])
	copy(r.associatedData[8:], record[:3])
	binary.BigEndian.PutUint16(r.associatedData[11:], uint16(len(record)-recordPrefix-recordTagSize))
}

// seal makes a record of a body that has room for the prefix before it and for the tag after it.
func (r *records) seal(kind byte, record []byte) {
	appendRecordHeader(record[:0], kind, r.next, len(record)-recordHeaderSize)
	binary.BigEndian.PutUint64(record[recordHeaderSize:], r.next)
	r.next++
	r.prepare(record, r.outSalt)
	body := record[recordPrefix : len(record)-recordTagSize]
	r.out.Seal(body[:0], r.nonce[:], body, r.associatedData[:])
}

// open returns the body of a datagram that is one record, or nil. It lets replays through, which the lane rejects.
func (r *records) open(record []byte) []byte {
	if len(record) <= recordPrefix+recordTagSize {
		return nil
	}
	r.prepare(record, r.inSalt)
	body, _ := r.in.Open(record[recordPrefix:recordPrefix], r.nonce[:], record[recordPrefix:], r.associatedData[:]) // nil for a forgery
	return body
}

func gcm(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key) // these fail only for a key of the wrong size
	aead, _ := cipher.NewGCM(block)
	return aead
}
