package archive_test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/frame/frametest"
	"umbra/internal/archive/pack"
	"umbra/internal/archive/station"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
)

// dim is a video whose samples have four bits of noise.
func dim(size int) []byte {
	samples := noise(size)
	for i := range samples {
		samples[i] &= 15
	}
	return append(frametest.SER(0, longAgo), samples...)
}

func TestEveryReaderGetsPackedFilesBack(t *testing.T) {
	a := newAdder(t)
	corona := frametest.Corona(300, longAgo)
	files := map[string][]byte{
		"corona.fits": corona, "cut.fits": corona[:100_001], "empty": nil, "noise": noise(300_000), "small.ser": dim(900_000),
		"notes.txt": bytes.Repeat([]byte("second contact\n"), 100), "large.ser": dim(2_500_000),
		"lies.fits": slices.Concat(corona[:2880], noise(1_200_000), make([]byte, 600_000)),
	}
	var done station.AddEvent
	must(t, a.addAs(t.Context(), a.authority(), station.AddJob{Paths: []string{frames(t, files)}, Receipt: a.receipt}, func(e station.AddEvent) { done = e }))
	var size, stored int64
	for _, it := range a.list(catalogue.Filter{}) {
		content := files[filepath.Base(it.Name)]
		if it.Size != int64(len(content)) || it.Hash != sha256.Sum256(content) || (it.Saved == 0) != (it.Size == 0 || it.Name == "night/noise") {
			t.Errorf("%s is listed with %d bytes, of which %d are saved", it.Name, it.Size, it.Saved)
		}
		size, stored = size+it.Size, stored+it.Stored()
	}
	if saved := a.origin.origin.Status().SavedBytes; *done.Bytes != size || *done.Stored != stored || saved != size-stored || stored > size*2/3 {
		t.Errorf("%d bytes take %d. The job said %d and %d, and the origin that %d are saved", size, stored, *done.Bytes, *done.Stored, saved)
	}

	page, random := a.origin.origin.Handler(), rand.New(rand.NewPCG(1, 2))
	body := a.request(page, "/archive/selection.zip").Body.Bytes()
	zipped, err := zip.NewReader(bytes.NewReader(body), int64(len(body)))
	must(t, err)
	dir := t.TempDir()
	outcomes := a.getInto(dir, a.link)
	for name, want := range files {
		item := "east/night/" + name
		must(t, outcomes[item])
		sameFile(t, filepath.Join(dir, item), want)
		if got, err := fs.ReadFile(zipped, item); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s has other bytes in a ZIP: %v", name, err)
		}
		for range min(len(want), 4) {
			from := random.IntN(len(want))
			to := from + random.IntN(len(want)-from)
			request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/archive/files/"+item, nil), httptest.NewRecorder()
			request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", from, to))
			if page.ServeHTTP(reply, request); reply.Code != http.StatusPartialContent || !bytes.Equal(reply.Body.Bytes(), want[from:to+1]) {
				t.Errorf("bytes %d to %d of %s gave %d, with %d bytes", from, to, name, reply.Code, reply.Body.Len())
			}
		}
	}
}

// depositAs archives one file as another release might have stored it, with no receipt.
func (s *swarm) depositAs(name string, content []byte, saved []int64, shelves ...[]byte) {
	s.t.Helper()
	credentials := s.authority()
	caller, err := archive.Dial(s.t.Context(), credentials.Link, credentials.Key, "")
	must(s.t, err)
	defer caller.Close()
	depositor := credentials.Depositor(caller.Remote)
	depositor.Pause = tick / 3
	var pending []*upload.PendingShelf
	for _, data := range shelves {
		pending = append(pending, &upload.PendingShelf{Manifest: store.Describe(data), Read: upload.BytesSource(data)})
		must(s.t, depositor.Place(s.t.Context(), pending[len(pending)-1]))
	}
	file := catalogue.File{Name: name, Size: int64(len(content)), Time: longAgo.UnixNano(), Hash: sha256.Sum256(content)}
	_, err = depositor.Commit(s.t.Context(), catalogue.Entry{Telescope: "east", Files: []catalogue.File{file}, Saved: saved}, pending)
	must(s.t, err)
}

// packedOtherwise has smaller blocks than a station makes, and knows nothing of samples.
func packedOtherwise(content []byte) (stored []byte) {
	var index pack.Index
	for block := range slices.Chunk(content, 100_000) {
		packed := pack.Pack(block, pack.Layout{}, 1000)
		index.Add(len(block), len(packed), pack.Checksum(block))
		stored = append(stored, packed...)
	}
	return append(stored, index.Bytes()...)
}

// That happens when the origin has signed, and the station is killed before it hears so, and is then upgraded.
func TestAddingAFileThatAnotherReleaseStoredUploadsAndUndoesNothing(t *testing.T) {
	t.Parallel()
	content := dim(1_200_000)
	for name, stored := range map[string][]byte{"as it is": content, "packed otherwise": packedOtherwise(content)} {
		t.Run(name, func(t *testing.T) {
			a := newAdder(t)
			a.depositAs("night/frame.fits", content, []int64{int64(len(content) - len(stored))}, stored)
			night := a.write(t.TempDir(), string(content), longAgo)
			if sent := a.run(night); sent != 0 {
				t.Errorf("it sent %d bytes", sent)
			}
			lines, err := os.ReadFile(a.receipt)
			must(t, err)
			receipt, err := station.ReadReceipt(bytes.NewReader(lines))
			if must(t, err); len(receipt.Entries) != 1 || receipt.Entries[0].Shelves[0].ID != store.Describe(stored).ID() {
				t.Errorf("the receipt has %+v", receipt.Entries)
			}
			a.expect(a.link, frame, content)

			corrected := slices.Concat(content[:len(content)-1], []byte{99})
			a.runJob(station.AddJob{Paths: []string{a.write(t.TempDir(), string(corrected), longAgo)}, Receipt: filepath.Join(t.TempDir(), "second")})
			outdated := station.AddJob{Paths: []string{night}, Receipt: filepath.Join(t.TempDir(), "third")}
			if a.addAs(t.Context(), a.authority(), outdated, func(station.AddEvent) {}) == nil {
				t.Error("an outdated copy was added")
			}
			a.expectVersions(string(corrected), string(content))
		})
	}
}

func TestAFileOfPackedAndPlainPartsIsFetchedOnlyAsFarAsNeeded(t *testing.T) {
	a := newAdder(t)
	parts := [][]byte{dim(4_000_000), noise(300_000), dim(700_000)}
	content, first, last := slices.Concat(parts...), packedOtherwise(parts[0]), packedOtherwise(parts[2])
	a.depositAs("night/frame.fits", content, []int64{int64(len(parts[0]) - len(first)), 0, int64(len(parts[2]) - len(last))}, first, parts[1], last)
	dir := t.TempDir()
	must(t, a.getInto(dir, a.link, frame)[frame])
	sameFile(t, filepath.Join(dir, frame), content)

	caller, err := archive.Dial(t.Context(), a.link, nil, "")
	must(t, err)
	defer caller.Close()
	item := a.list(catalogue.Filter{})[0]
	if got, err := io.ReadAll(caller.Fetcher.Open(t.Context(), item, nil)); err != nil || !bytes.Equal(got, content) {
		t.Fatalf("a reader got other bytes: %v", err)
	}

	// From here on, the first part's first two pieces are lost for good.
	for _, h := range a.keepers {
		path := h.shelfFile(item.Entry.Shelves[0].ID)
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		must(t, err)
		_, err = f.WriteAt(make([]byte, 2*store.PieceBytes), store.FileBytes(int64(len(first)))-int64(len(first)))
		must(t, errors.Join(err, f.Close()))
	}
	reader := caller.Fetcher.Open(t.Context(), item, nil)
	reader.Seek(2_000_000, io.SeekStart)
	if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, content[2_000_000:]) {
		t.Errorf("a range needed more than its blocks: %v", err)
	}
	// An interrupted download has those pieces' blocks, and a damaged one further on.
	id := sha256.Sum256(append(item.Hash[:], filepath.FromSlash(frame)...))
	partial := slices.Clone(content[:3_050_000])
	partial[2_500_000]++
	must(t, os.Remove(filepath.Join(dir, frame)))
	must(t, os.WriteFile(filepath.Join(dir, filepath.Dir(frame), fmt.Sprintf(".umbra-%x.part", id[:8])), partial, 0o600))
	must(t, a.getInto(dir, a.link, frame)[frame])
	sameFile(t, filepath.Join(dir, frame), content)
}

func TestAStationThatMisstatesItsPackingGivesNobodyAFile(t *testing.T) {
	a := newAdder(t)
	stated, stored := make([]byte, 500_000), packedOtherwise(make([]byte, 5_000_000))
	a.depositAs("night/frame.fits", stated, []int64{int64(len(stated) - len(stored))}, stored)
	dir := t.TempDir()
	if err := a.getInto(dir, a.link, frame)[frame]; !errors.Is(err, pack.ErrMalformed) {
		t.Errorf("it gave %v", err)
	}
	if left, _ := os.ReadDir(filepath.Join(dir, filepath.Dir(frame))); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
	if reply := a.request(a.origin.origin.Handler(), "/archive/files/"+frame); reply.Code < 400 {
		t.Errorf("HTTP gave %d", reply.Code)
	}
}

// Nobody but its station has checked that an entry's shelves give the file that it names. That station may be faulty, or a thief's.
func TestAddingAFileBelievesNoEntryThatOnlyClaimsIt(t *testing.T) {
	t.Parallel()
	content := dim(1_200_000)
	other := slices.Concat(content[:len(content)-1], []byte{99})
	for name, stored := range map[string][]byte{"as it is": other, "packed": packedOtherwise(other)} {
		t.Run(name, func(t *testing.T) {
			a := newAdder(t)
			a.depositAs("night/frame.fits", content, []int64{int64(len(content) - len(stored))}, stored)
			a.run(a.write(t.TempDir(), string(content), longAgo))
			a.expect(a.link, frame, content)
		})
	}
}
