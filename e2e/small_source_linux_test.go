package e2e

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestAHangingFFmpegDiesWithTheOrigin(t *testing.T) {
	t.Parallel()
	programs := t.TempDir()
	pipe := filepath.Join(programs, "held-open")
	must(t, syscall.Mkfifo(pipe, 0o600))
	held, err := os.OpenFile(pipe, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	must(t, err)
	defer held.Close()
	script := fmt.Sprintf("#!/bin/sh\nexec >%s\necho\nexec %s %.0f\n", pipe, need(t, "sleep"), 2*patience.Seconds())
	must(t, os.WriteFile(filepath.Join(programs, "ffmpeg"), []byte(script), 0o700))

	cmd := nodeCommand(t, "origin", "--rtmp", anyPort)
	cmd.Env = append(cmd.Env, "PATH="+programs)
	origin := startNode(t, cmd)
	publish(t, origin.RTMPURL)
	must(t, held.SetReadDeadline(time.Now().Add(patience)))
	eventually(t, "ffmpeg to start", func() bool {
		n, _ := held.Read(make([]byte, 1))
		return n > 0
	})
	origin.kill()
	must(t, held.SetReadDeadline(time.Now().Add(patience)))
	_, err = io.ReadAll(held)
	if err != nil {
		t.Errorf("ffmpeg still runs: %v", err)
	}
}
