//go:build unix

// Smallbench makes the small picture from the MPEG-TS on its standard input, and prints its rate, its delay and its processor time.
//
//	ffmpeg -re -i show.mp4 -c copy -f mpegts - | go run ./tools/smallbench -out small.mp4
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"time"

	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/small"
	"umbra/lab/check"
)

func main() {
	kbps := flag.Float64("kbps", 300, "the small picture's rate")
	program := flag.String("ffmpeg", "ffmpeg", "the encoder; name one that does not exist to measure thinning")
	path := flag.String("out", "small.mp4", "the file to write the small picture to")
	flag.Parse()
	file, err := os.Create(*path)
	if err != nil {
		log.Fatal(err)
	}
	f := figures{export: media.NewExport(file), methods: map[small.Method]int{}}
	maker := small.New(small.Config{Rate: unit.Kbps.Times(*kbps), FFmpeg: *program, Patience: small.DefaultPatience, Made: f.add})
	ctx, stop := context.WithCancel(context.Background())
	var making sync.WaitGroup
	making.Go(func() { maker.Run(ctx) })
	quiet := slog.New(slog.DiscardHandler)
	in := ingest.New(ingest.Config{Sink: &sink{maker: maker}, Rate: func() unit.Rate { return chunk.MaxRate }, Health: health.NewSet(quiet), Log: quiet})
	err = in.ReadTS(ctx, os.Stdin)
	if err != nil {
		log.Fatal(err)
	}
	time.Sleep(small.DefaultPatience)
	stop()
	making.Wait()
	f.print()
}

// sink hands each whole chunk to the maker, dated when it ended.
type sink struct {
	maker *small.Maker
	seq   uint64
	parts [][]byte
}

func (s *sink) BeginChunk(ingest.Start) { s.seq, s.parts = s.seq+1, nil }
func (s *sink) Write(p []byte)          { s.parts = append(s.parts, p) }
func (*sink) KeepAlive()                {}
func (*sink) BreakOff()                 {}

func (s *sink) EndChunk() {
	s.maker.Add(&chunk.Chunk{Header: chunk.Header{Seq: s.seq, Time: unit.Instant(time.Now().UnixNano())}, Parts: s.parts})
}

type figures struct {
	export                    *media.Export
	methods                   map[small.Method]int
	delays                    []float64
	bytes, largest, keyframes int
	why                       error
}

func (f *figures) add(c small.Chunk) {
	f.delays = append(f.delays, time.Since(time.Unix(0, int64(c.Header.Time))).Seconds())
	f.bytes, f.largest = f.bytes+len(c.Bytes), max(f.largest, len(c.Bytes))
	f.methods[c.Method]++
	if c.Header.Flags&chunk.Keyframe != 0 {
		f.keyframes++
	}
	if c.Why != nil {
		f.why = c.Why
	}
	err := f.export.Add(c.Header.Seq, c.Bytes)
	if err != nil {
		log.Fatal(err)
	}
}

func (f *figures) print() {
	report, err := f.export.Finish()
	if err != nil {
		log.Fatal(err)
	}
	seconds := report.Length.Seconds()
	fmt.Printf("chunks     %v, %d with a keyframe; last reason to thin: %v\n", f.methods, f.keyframes, f.why)
	fmt.Printf("rate       %.0f kbps; the largest chunk has %.1f kB\n", float64(8*f.bytes)/1000/seconds, float64(f.largest)/1000)
	fmt.Printf("delay      p50 %.3f s, most %.3f s\n", check.Quantile(f.delays, 0.5), check.Quantile(f.delays, 1))
	fmt.Printf("processor  %.3f cores for ffmpeg, %.3f for ingest and the rest\n", processorSeconds(syscall.RUSAGE_CHILDREN)/seconds, processorSeconds(syscall.RUSAGE_SELF)/seconds)
}

func processorSeconds(who int) float64 {
	var usage syscall.Rusage
	syscall.Getrusage(who, &usage) // it fails only for an unknown who
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
