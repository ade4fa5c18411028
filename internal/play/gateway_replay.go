package play

import (
	"net/http"
	"strings"
)

// ReplayFolder is where a gateway serves the replay.
const ReplayFolder = "/replay/"

// The show may grow, and a second may yet be found to be from off air, so nothing of the replay is kept for ever.
const replayListCaching, replayFileCaching = "public, max-age=10, stale-if-error=86400", "public, max-age=3600, stale-if-error=86400"

// WithReplay adds the replay to a gateway, as HLS that a cache can keep. archive serves it under /archive/replay/.
// What a cache may keep depends on the path alone. ffmpeg and VLC get some answers of their own, and no cache may keep those.
func WithReplay(live, archive http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, isReplay := strings.CutPrefix(r.URL.Path, ReplayFolder)
		if !isReplay {
			live.ServeHTTP(w, r)
			return
		}
		w = forAnyPage(w)
		_, _, isFile := parseFileName(withoutMarks.Replace(name))
		isList := name == "replay.m3u8"
		if !isFile && !isList || r.Method != http.MethodGet && r.Method != http.MethodHead {
			http.Error(w, "The replay is at "+ReplayFolder+"replay.m3u8.", http.StatusNotFound)
			return
		}
		r = r.Clone(r.Context())
		r.URL.Path, r.URL.RawPath = "/archive"+r.URL.Path, ""
		ffmpeg := usesFFmpeg(r.UserAgent())
		if isList || !ffmpeg {
			r.URL.RawQuery = ""
		}
		caching := replayFileCaching
		if isList {
			caching = replayListCaching
		}
		if ffmpeg && (isList || r.URL.RawQuery != "") || isVLC(r.UserAgent()) {
			caching = noCaching
		}
		archive.ServeHTTP(cachedAs{w, caching}, r)
	})
}

// cachedAs replaces the caching that a handler has chosen.
type cachedAs struct {
	http.ResponseWriter
	caching string
}

func (w cachedAs) WriteHeader(code int) {
	w.Header().Set("Cache-Control", w.caching)
	w.ResponseWriter.WriteHeader(code)
}

func (w cachedAs) Unwrap() http.ResponseWriter { return w.ResponseWriter }
