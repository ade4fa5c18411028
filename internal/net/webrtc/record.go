package webrtc

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"fmt"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
)

// A DTLS 1.2 record under AES-GCM (RFC 6347 and RFC 5288):
//
//	type(1) version(2) epoch(2) number(6) length(2) nonce(8) | body | tag(16)
const (
	recordHeaderSize = 13
	recordPrefix     = recordHeaderSize + 8
	recordTagSize    = 16

	alertRecord = 21
	dataRecord  = 23
	dtls12      = 0xfefd

	// firstRecord is in the first epoch that has keys, and far beyond the few records that pion/dtls sealed with them in the handshake.
	firstRecord = 1<<48 | 1<<16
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

func newRecords(state *dtls.State) (*records, error) {
	const keyBytes, saltBytes = 16, 4
	// pion/dtls gives these only in the form in which it saves a connection.
	var session struct {
		LocalRandom, RemoteRandom [32]byte
		MasterSecret              []byte
	}
	saved, err := state.MarshalBinary()
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(saved)).Decode(&session)
	}
	if err != nil || len(session.MasterSecret) == 0 {
		return nil, fmt.Errorf("no keys in the DTLS state: %v", err)
	}
	keys, err := prf.GenerateEncryptionKeys(session.MasterSecret, session.LocalRandom[:], session.RemoteRandom[:], 0, keyBytes, saltBytes, sha256.New)
	if err != nil {
		return nil, err
	}
	return &records{
		out: gcm(keys.ClientWriteKey), outSalt: [saltBytes]byte(keys.ClientWriteIV),
		in: gcm(keys.ServerWriteKey), inSalt: [saltBytes]byte(keys.ServerWriteIV), next: firstRecord,
	}, nil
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
func (r *records) seal(record []byte) {
	record[0] = dataRecord
	binary.BigEndian.PutUint16(record[1:], dtls12)
	binary.BigEndian.PutUint64(record[3:], r.next)
	binary.BigEndian.PutUint16(record[11:], uint16(len(record)-recordHeaderSize))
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
