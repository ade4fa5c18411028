package site

// Which of the node's functions a page needs to watch. It downloads the rest for the replay, or after it has met a function that it lacks.
// So a mistake here costs a visitor one reload of the page.

import (
	"errors"
	"regexp"
	"strings"
	"sync"

	"umbra/internal/app/site/wasmpack"
)

var (
	// neverWatching are functions that a watching page does not enter. What only they lead to is left out with them.
	neverWatching = anyOf(
		`main\.(newReplayer|\(\*replayer\))`,
		// The replay's node among the peers has the whole module too.
		`umbra/internal/archive/archived\.(OpenChunk|CutHead)`, `umbra/internal/tree/timeshift\.\(\*Node\)\.(Hold|learnRate)`, `umbra/internal/tree/upstream/ask\.\(\*Asker\)\.AskOwnAddress`,
		// Go's tracer, profilers and debugging aids, which nothing switches on.
		`runtime\.(traceLocker\.[A-Z]|traceAdvance|traceThreadDestroy|initMetrics|schedtrace|checkFinalizersAndCleanups|dumpScanStats|saveblockevent|runCheckmark)`,
		`internal/bisect\.`,
		`runtime\.(printScavTrace|setCheckmark|allGsSnapshotSortedForGC|findMaybeRunnableGoroutines|\(\*synctestBubble\))`,
		// FIPS mode's own random numbers, and GCM for other ciphers than AES.
		`crypto/internal/fips140/(drbg\.(NewCounter|\(\*Counter\))|aes\.\(\*CTR\))`, `crypto/cipher\.(newGCMFallback|\(\*gcmFallback\))`,
		// The self-tests of FIPS mode.
		`crypto/internal/fips140/.*\.(init\.\d+\.func1|init\.func\d\.1)$`,
		// What the runtime prints when it dies.
		`runtime\.(panicwrap|print(panic|float|complex)|preprintpanics|dopanic_m|startpanic_m|traceback(others|Hexdump|1|2)?$|goroutineheader|gcDumpObject|badPointer|hexdumpWords|\(\*mspan\)\.reportZombies)`,
		// This compares the types of several shared libraries.
		`runtime\.typesEqual`,
		// These call a method through reflection.
		`reflect\.(callMethod|makeMethodValue|methodReceiver|funcLayout)`,
		// Errors are the only text that a watching page formats, and they hold only strings, errors and whole numbers.
		`fmt\.\(\*pp\)\.(fmtFloat|fmtComplex)`, `internal/fmtsort\.Sort`,
	)
	// onlyDirectly are functions that tables of methods and of algorithms name, but that a watching page does not reach through those.
	onlyDirectly = anyOf(
		`umbra/internal/archive/`, `umbra/internal/stream/chain\.(\(\*(merger|finder|run|second)\)|calendar\.)`,
		`time\.\(?\*?(Time|Month|Weekday|Location)\b`, `net/netip\..*arshal`, `runtime\.\(\*Frames\)`,
		`crypto/(internal/fips140/)?(nistec|sha3)`, `crypto/internal/fips140/(ecdh\.|drbg\.\(\*Counter|aes\.\(\*(CTR|CBC)|aes/gcm\.\(\*(CMAC|CounterKDF))`,
		`crypto/ecdh\.(\(\*nistCurve\)|init\.func)`,
		`golang\.org/x/crypto/(blake2|chacha20|internal/poly1305)`, `github\.com/flynn/noise\.(cipherChaChaPoly|blake2)`,
	)
	// initialiser matches the functions that the runtime finds in its list of packages to set up.
	initialiser = regexp.MustCompile(`\.init(\.\d+)?$`)
	// unseen matches what may be called though nothing holds its address: a method that a type assertion finds, and the entries that the browser calls.
	unseen = regexp.MustCompile(`^(umbra/.*\..+\.[A-Za-z]+|.*\.[^/]+\.[A-Z]\w*|[^.]*)$`)
)

func anyOf(beginnings ...string) *regexp.Regexp {
	return regexp.MustCompile("^(" + strings.Join(beginnings, "|") + ")")
}

func useOf(function string) wasmpack.Use {
	switch {
	case initialiser.MatchString(function):
		return wasmpack.Named
	case neverWatching.MatchString(function):
		return wasmpack.Never
	case onlyDirectly.MatchString(function):
		return wasmpack.Directly
	case unseen.MatchString(function):
		return wasmpack.Anyhow
	}
	return wasmpack.Named
}

// packModule returns the two files for a module from Go's linker.
func packModule(wasm []byte) (Files, error) {
	module, err := wasmpack.Parse(wasm)
	if err != nil {
		return nil, err
	}
	clearP256Table(module.Memory)
	clearTypeNames(module.Memory)
	names := clearDebugTables(module.Memory)
	uses := make([]wasmpack.Use, len(module.Bodies))
	for i := range uses {
		uses[i] = wasmpack.Anyhow
		if len(names) == len(uses) {
			uses[i] = useOf(names[i])
		}
	}
	first, rest, err := module.Split(uses)
	if err != nil {
		return nil, err
	}
	for i, name := range names {
		if len(names) == len(uses) && strings.HasPrefix(name, p256Package) {
			rest.Bodies[i] = nil
		}
	}
	var packing sync.WaitGroup
	var packedRest []byte
	var restErr error
	packing.Go(func() { packedRest, restErr = rest.Pack() })
	packedFirst, err := first.Pack()
	packing.Wait()
	return Files{moduleFile: packedFirst, restFile: packedRest}, errors.Join(err, restErr)
}
