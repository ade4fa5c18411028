// Package httpapi is the HTTP interface that the origin, viewers and keepers share:
// /status, /metrics, and the guards in front of their controls.
package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"umbra/internal/net/ownaddr"
)

const (
	maxConnections  = 1024 // enough for a school's screens, with several connections each
	maxHeaderBytes  = 16 << 10
	maxControlBytes = 64 << 10
	requestTimeout  = 10 * time.Second
	idleTimeout     = time.Minute
	// closeGrace gives a control that ends the process time to send its reply.
	closeGrace = 100 * time.Millisecond
)

// Server is a mux with the shared routes on it. Its owner adds the rest.
type Server struct {
	*http.ServeMux
	guard    Guard
	listener net.Listener
}

// New serves on listener once Serve is called. Controls pass through guard.
func New(listener net.Listener, guard Guard, status func() Status) *Server {
	s := &Server{ServeMux: http.NewServeMux(), guard: guard, listener: listener}
	s.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) {
		refusal := guard(r) // first, since it may wait
		now := status()
		now.CanControl, now.TokenHeld = refusal == nil, refusal == HeldToken
		WriteJSON(w, now)
	})
	s.Handle("GET /metrics", metricsHandler(status))
	return s
}

// URL is the address to open on this machine.
func (s *Server) URL() string { return "http://" + ownaddr.Local(s.listener.Addr()).String() }

// SharedURL is the address to open on another computer. It is URL if the server listens on one address only.
func (s *Server) SharedURL() string {
	return "http://" + ownaddr.Shared(s.listener.Addr()).String()
}

// Guarded adds a route that only those whom the guard admits may use. Their bodies may take any time, as a source's does.
func (s *Server) Guarded(pattern string, handler http.Handler) {
	s.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		came := time.Now()
		if refusal := s.guard(r); refusal != nil {
			refusal.write(w)
			return
		}
		http.NewResponseController(w).SetReadDeadline(time.Time{})
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), admissionKey{}, admission{came, time.Since(came)})))
	})
}

// An admission says when a guarded request came, and how long the guard kept it waiting.
type admission struct {
	came   time.Time
	waited time.Duration
}

type admissionKey struct{}

func admissionOf(r *http.Request) admission {
	a, _ := r.Context().Value(admissionKey{}).(admission)
	return a
}

// ArrivalOf returns when a guarded request came. The guard may have kept it waiting since.
func ArrivalOf(r *http.Request) time.Time { return admissionOf(r).came }

// ErrNotSaved marks a control's error as the disk's fault, and not the request's.
var ErrNotSaved = errors.New("it could not be saved")

// Unconfirmed is a control's error if it would do harm, which the caller has yet to accept.
type Unconfirmed struct {
	error
	// Version is that of the decisions that the question is about.
	Version string
}

// NeedsConfirming returns an Unconfirmed error that says what the harm is.
func NeedsConfirming(format string, args ...any) error {
	return Unconfirmed{error: fmt.Errorf(format, args...)}
}

// Control adds POST /control/NAME, which decodes its JSON body and calls act.
// An empty body stands for {}. An error from act goes back as plain text.
func Control[Body any](s *Server, name string, act func(Body) error) {
	control(s, name, func(_ *http.Request, body Body) error { return act(body) })
}

func control[Body any](s *Server, name string, act func(*http.Request, Body) error) {
	s.Guarded("POST /control/"+name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body Body
		var err error
		if r.ContentLength != 0 {
			decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxControlBytes))
			decoder.DisallowUnknownFields()
			if err = decoder.Decode(&body); err != nil {
				err = fmt.Errorf("the body is not the JSON object that this control takes: %w", err)
			}
		}
		if err == nil {
			err = act(r, body)
		}
		question, asks := errors.AsType[Unconfirmed](err)
		switch {
		case errors.Is(err, ErrNotSaved):
			http.Error(w, err.Error(), http.StatusInsufficientStorage)
		case errors.Is(err, ErrLate):
			http.Error(w, err.Error(), http.StatusGone) // browsers and curl --retry would send a 408 or a 503 again
		case errors.Is(err, ErrStale):
			http.Error(w, err.Error(), http.StatusPreconditionFailed)
		case asks:
			w.Header().Set("Umbra-Version", question.Version)
			http.Error(w, err.Error(), http.StatusConflict)
		case err != nil:
			http.Error(w, err.Error(), http.StatusBadRequest)
		default:
			w.WriteHeader(http.StatusNoContent)
		}
	}))
}

// WriteJSON answers with a value as JSON, and forbids caching it.
func WriteJSON(w http.ResponseWriter, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.Write(append(body, '\n'))
}

// Serve answers requests until ctx ends, and then closes the connections that are still streaming.
func (s *Server) Serve(ctx context.Context, log *slog.Logger) error {
	return Serve(ctx, s.listener, s, log)
}

// Serve is Server.Serve for a handler that has none of the shared routes.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, log *slog.Logger) error {
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("X-Content-Type-Options", "nosniff")
			connOf(r).requests++
			if err := limitBody(w, r); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
			handler.ServeHTTP(w, r)
		}),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       withConn,
		ReadHeaderTimeout: requestTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	served := make(chan error, 1)
	go func() { served <- server.Serve(netutil.LimitListener(socketListener{listener}, maxConnections)) }()
	select {
	case err := <-served:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.Background(), closeGrace)
	defer cancel()
	if server.Shutdown(grace) != nil {
		server.Close()
	}
	<-served
	return nil
}

// limitBody gives a request's body its time, since the server waits for it even if the handler does not.
// Only a POST needs its body. Any other is read now, or a slow answer would be cut off when that time is up.
func limitBody(w http.ResponseWriter, r *http.Request) (err error) {
	if r.Body == http.NoBody {
		return nil
	}
	http.NewResponseController(w).SetReadDeadline(time.Now().Add(requestTimeout))
	if r.Method != http.MethodPost {
		_, err = io.Copy(io.Discard, http.MaxBytesReader(w, r.Body, maxControlBytes))
	}
	return err
}
