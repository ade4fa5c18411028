package pack

// Kind is how a sample's bits are read.
type Kind uint8

const (
	Unsigned Kind = iota
	Signed
	Float
)

// Layout is what a file's header says of its samples. It is only a hint: a wrong one costs compression, and nothing else.
// The zero value is for data that has no samples.
type Layout struct {
	Bytes int // of a sample: 1, 2, 4 or 8
	Kind  Kind
	// AnyOrder says that the samples may be little-endian.
	AnyOrder bool
	// A row has so many pixels, and each of those so many samples side by side.
	Width, Channels int
}

// Span is a stretch of a file with one layout.
type Span struct {
	At, Size int64
	Layout   Layout
}

// MinImageBytes is the least that is worth blocks of its own. It keeps a part of 64 MiB within maxBlocks.
const MinImageBytes = 16 << 10

// Cut divides a part of a file into blocks. images are the file's spans of samples, in order.
func Cut(from, to int64, images []Span) (blocks []Span) {
	cutTo := func(end int64, layout Layout) {
		for ; from < end; from = min(from+BlockBytes, end) {
			blocks = append(blocks, Span{from, min(BlockBytes, end-from), layout})
		}
	}
	for _, image := range images {
		if start, end := max(image.At, from), min(image.At+image.Size, to); end-start >= MinImageBytes {
			cutTo(start, Layout{})
			cutTo(end, image.Layout)
		}
	}
	cutTo(to, Layout{})
	return blocks
}
