package httpapi

// SmallPicture says how an origin makes the small picture.
type SmallPicture struct {
	// State is "off", "waiting" before the first chunk and while the origin stands by, or the newest chunk's small.Method.
	State string  `json:"state"`
	Mbps  float64 `json:"mbps"`
	// Why says why it is off against the operator's wish, or is made without ffmpeg.
	Why string `json:"why,omitempty"`
}
