package promises

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// One encoder feeds both origins, and one of its two lines is slower. Whichever origin acts fails, three times.
func TestTheExportIsWhatViewersPlayed(t *testing.T) {
	needs(t, "ffmpeg")
	for name, delays := range map[string][]time.Duration{
		"the first feed is late":    {1500 * time.Millisecond, 0},
		"the backup's feed is late": {0, 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			s := newIdlePair(t, "14Mbps")
			var lines []string
			for i, origin := range s.origins {
				s.stop(origin, syscall.SIGTERM)
				origin.args = append(origin.args, "--rtmp", origin.host+":1935")
				lines = append(lines, s.delayed(s.start(origin).rtmp, delays[i]))
			}
			s.keepers, s.viewers = s.crowd(3, "keep", keeperArgs...), s.crowd(3, "watch", "--max-upload", "10Mbps")
			var tapes []*tape
			for _, viewer := range s.viewers {
				tapes = append(tapes, s.tape(viewer))
			}
			made := s.encode(lines)
			for _, f := range []fault{kill, pause, partition} {
				s.waitUntilPlaying(s.viewers...)
				acting, standing := s.settle()
				t.Logf("%5.1f s: %s: %s", s.now().Seconds(), acting.name, f.name)
				undo := f.do(s.world, acting)
				eventually(t, "the takeover", func() bool { return s.dutyOf(standing).Acting })
				time.Sleep(4 * time.Second)
				undo()
			}
			s.waitUntilPlaying(s.viewers...)

			var played [][]string
			for i, tape := range tapes {
				prints, skips := tape.pictures()
				if played = append(played, prints); skips != nil {
					t.Errorf("silent skip: viewer %d was given %+v", i, skips)
				}
			}
			var v verdict
			within(patience, func() bool { // the last seconds take a moment to be archived
				out := filepath.Join(t.TempDir(), "show.mp4")
				if _, err := s.archive(s.ctx, func(line) {}, "export", s.archiveLink(), "--out", out); err != nil {
					v = verdict{{"no export", err.Error()}}
					return false
				}
				exported := picturesOfFile(t, out)
				v = judgeExport(picturesOfFile(t, made), played, exported)
				return v == nil
			})
			for _, b := range v {
				t.Errorf("%s: %s", b.kind, b.evidence)
			}
		})
	}
}

// judgeExport takes the prints of pictures. Each viewer, and the export, must have a run of the encoder's
// pictures with none repeated or missing, and the export must have all that a viewer had.
func judgeExport(made []string, played [][]string, exported []string) (v verdict) {
	run := func(who string, prints []string) (first, last int) {
		if len(prints) == 0 {
			v.add("no pictures", "%s has none", who)
			return 0, 0
		}
		first = slices.Index(made, prints[0])
		for i, print := range prints {
			if number := slices.Index(made, print); number < 0 || number != first+i {
				v.add("broken run", "%s has the encoder's picture %d (-1 is none of them) after its picture %d", who, number, first+i-1)
				break
			}
		}
		return first, slices.Index(made, prints[len(prints)-1])
	}
	from, to := run("the export", exported)
	for i, prints := range played {
		if first, last := run(fmt.Sprint("viewer ", i), prints); first < from || last > to {
			v.add("played and not exported", "viewer %d has pictures %d to %d, and the export %d to %d", i, first, last, from, to)
		}
	}
	return v
}

func TestTheJudgeOfExports(t *testing.T) {
	letters := func(s string) []string { return strings.Split(s, "") }
	for exported, sound := range map[string]bool{"bcd": true, "abcde": true, "bc": false, "cd": false, "bccd": false, "bd": false, "bxd": false, "": false} {
		if v := judgeExport(letters("abcde"), [][]string{letters("bcd")}, letters(exported)); (v == nil) != sound {
			t.Errorf("the export %q gives %v", exported, v)
		}
	}
}

// encode sends pictures that all differ to each address, by the manual's recipe, and to a file, whose path it gives.
// Half of the chunks need the one before them.
func (w *world) encode(addresses []string) (made string) {
	made = filepath.Join(w.dir, "made.flv")
	outputs := "[f=flv:flush_packets=1]" + made
	for _, address := range addresses {
		outputs += "|[f=flv:onfail=ignore:rw_timeout=3000000]" + address
	}
	cmd := exec.CommandContext(w.ctx, "ffmpeg", append(strings.Fields(`-nostdin -re -f lavfi -i testsrc2=size=320x180:rate=30
		-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 60 -b:v 500k -map 0:v -flags +global_header -f tee -use_fifo 1 -fifo_options
		queue_size=2000:attempt_recovery=1:recover_any_error=1:recovery_wait_time=1:drop_pkts_on_overflow=1:restart_with_keyframe=1`), outputs)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(w.t, cmd.Start())
	w.workers.Go(func() { cmd.Wait() })
	return made
}

// delayed gives an address that leads to an RTMP address over a line on which the stream arrives later.
func (w *world) delayed(address string, by time.Duration) string {
	target, err := url.Parse(address)
	must(w.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(w.t, err)
	w.t.Cleanup(func() { listener.Close() })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			go carryLate(in, target.Host, by)
		}
	}()
	return strings.Replace(address, target.Host, listener.Addr().String(), 1)
}

// carryLate passes a connection on. The first 4 kB are RTMP's greeting, which goes at once so that the encoder does not time out.
func carryLate(in net.Conn, to string, by time.Duration) {
	defer in.Close()
	out, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	defer out.Close()
	go func() { io.Copy(in, out); in.Close() }()
	type parcel struct {
		bytes []byte
		due   time.Time
	}
	line := make(chan parcel, 1<<16)
	go func() {
		defer close(line)
		io.CopyN(out, in, 4<<10)
		buffer := make([]byte, 64<<10)
		for n, err := in.Read(buffer); err == nil; n, err = in.Read(buffer) {
			line <- parcel{slices.Clone(buffer[:n]), time.Now().Add(by)}
		}
	}()
	for p := range line {
		time.Sleep(time.Until(p.due))
		out.Write(p.bytes)
	}
}

// tape has the pictures that a viewer played.
type tape struct {
	mu     sync.Mutex
	prints []string
	skips  []event // the records that left out numbers in silence
}

func (w *world) tape(viewer *peer) *tape {
	played, err := http.Get("http://" + viewer.http + "/played")
	must(w.t, err)
	t := new(tape)
	w.workers.Go(func() {
		defer played.Body.Close()
		var covered uint64
		readPlayed(bufio.NewReader(played.Body), func(e event, chunk []byte) {
			t.mu.Lock()
			defer t.mu.Unlock()
			if covered != 0 && (e.skips(covered) || e.From > covered+1) {
				t.skips = append(t.skips, e)
			}
			covered = max(covered, e.Seq, e.To)
			t.prints = append(t.prints, pictures(chunk)...)
		})
	})
	return t
}

func (t *tape) pictures() (prints []string, skips []event) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.prints, t.skips
}

// pictures gives a print of each picture in MP4 data that has only H.264, with one slice to a picture.
func pictures(mp4 []byte) (prints []string) {
	for len(mp4) >= 8 {
		size := binary.BigEndian.Uint32(mp4)
		for units := mp4[8:size]; string(mp4[4:8]) == "mdat" && len(units) > 0; {
			unit := units[4:][:binary.BigEndian.Uint32(units)]
			if kind := unit[0] & 31; kind == 1 || kind == 5 {
				prints = append(prints, hash(unit))
			}
			units = units[4+len(unit):]
		}
		mp4 = mp4[size:]
	}
	return prints
}

// picturesOfFile does so for any file that ffmpeg reads.
func picturesOfFile(t *testing.T, path string) []string {
	mp4, err := exec.Command("ffmpeg", "-nostdin", "-i", path, "-an", "-c", "copy", "-movflags", "empty_moov", "-f", "mp4", "-").Output()
	must(t, err)
	return pictures(mp4)
}
