//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"

	"umbra/internal/app/launch"
	"umbra/internal/stream/chunk"
	"umbra/lab/longshow"
)

const nginxConfig = `daemon off; pid nginx.pid; error_log stderr; worker_processes %d;
events { worker_connections 8192; }
http {
	access_log off; keepalive_requests 100000;
	client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
	server { listen %s ssl; ssl_certificate tls.pem; ssl_certificate_key tls.pem; root show; }
}`

// startNginx copies a keeper's answers into files, stops that keeper, and serves those.
func startNginx(ctx context.Context, dir string, keeper server, picture chunk.Picture) (s server, err error) {
	defer keeper.stop()
	ask, err := keeper.dial(ctx, netip.Addr{})
	if err = errors.Join(err, os.Chmod(dir, 0o755), os.Mkdir(filepath.Join(dir, "show"), 0o755)); err != nil {
		return s, err
	}
	for second := range showSeconds {
		name := longshow.Name(second, picture)
		answer, err := ask(name)
		if err = errors.Join(err, os.WriteFile(filepath.Join(dir, "show", name), answer, 0o644)); err != nil {
			return s, err
		}
	}
	own, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return s, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(own.PrivateKey)
	if err != nil {
		return s, err
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return s, err
	}
	address := free.Addr().String()
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: own.Certificate[0]}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	err = errors.Join(free.Close(), os.WriteFile(filepath.Join(dir, "tls.pem"), both, 0o600), os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, *cores, address), 0o600))
	if err != nil {
		return s, err
	}
	cmd := exec.Command("nginx", "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	cmd.Stderr = os.Stderr
	process, err := launch.Start(cmd)
	if err != nil {
		return s, err
	}
	time.Sleep(time.Second)
	s.stop = func() { cmd.Process.Signal(syscall.SIGTERM); process.Wait() }
	s.pids = func() (workers []int) {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", cmd.Process.Pid))
		for pid := range strings.FieldsSeq(string(children)) {
			number, _ := strconv.Atoi(pid)
			workers = append(workers, number)
		}
		return workers
	}
	s.dial = func(context.Context, netip.Addr) (asker, error) {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}} // the seconds are checked
		return func(name string) ([]byte, error) {
			answer, err := client.Get("https://" + address + "/" + name)
			if err != nil {
				return nil, err
			}
			defer answer.Body.Close()
			return io.ReadAll(answer.Body)
		}, nil
	}
	return s, nil
}
