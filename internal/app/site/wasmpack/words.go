package wasmpack

// Go's data is mostly tables of 32-bit numbers, in which a column often rises from row to row.
// Which of the last words were zero tells the column well enough.

import "encoding/binary"

// Each word of memory is described by one byte. Below wordOnes, that is the word itself.
const (
	wordOnes    = 0x7d + iota // every bit is set
	wordAddress               // the next of the addresses
	wordOther                 // the next four of the other bytes
	wordAbove                 // and all that follow: this much more than the column's last address
)

// wordsOf splits memory into a byte for each word, the addresses and offsets in it, and the other bytes, which are mostly text.
func wordsOf(memory []byte) (words, addresses, other []byte) {
	var column uint8
	var lasts [1 << 8]uint32
	for len(memory) > 0 {
		var four [4]byte
		memory = memory[copy(four[:], memory):]
		word, last := binary.LittleEndian.Uint32(four[:]), &lasts[column]
		switch {
		case word < wordOnes:
			words = append(words, byte(word))
		case ^word == 0:
			words = append(words, wordOnes)
		case word > mostAddress:
			words, other = append(words, wordOther), append(other, four[:]...)
		case word-*last <= 0xff-wordAbove:
			words, *last = append(words, wordAbove+byte(word-*last)), word
		default:
			words, addresses, *last = append(words, wordAddress), appendAddress(addresses, word), word
		}
		column = column<<1 | uint8(min(word, 1))
	}
	return words, addresses, other
}
