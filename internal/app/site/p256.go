package site

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
)

// Go links a table for the curve P-256 into every program that uses X25519. It is 88 kB that cannot be packed.
const (
	p256TableStart = "\x3c\x14\xa9\x18\xd4\x30\xe7\x79"
	p256TableSize  = 43 * 32 * 64
	p256TableHash  = "a3a5d08c40939adb7c0e9e4f5b689721296130750ab4e38fe4543294c8dbbfe3"
)

// p256Package has the curve's code. That cannot work without the table, so what watching does not need of it is in neither file.
const p256Package = "crypto/internal/fips140/nistec"

// clearP256Table zeroes exactly that table. TestTheBrowserNodeHasNoUseForP256 shows that nothing reads it.
func clearP256Table(memory []byte) {
	if at := bytes.Index(memory, []byte(p256TableStart)); at >= 0 {
		table := memory[at:min(at+p256TableSize, len(memory))]
		if sum := sha256.Sum256(table); hex.EncodeToString(sum[:]) == p256TableHash {
			clear(table)
		}
	}
}
