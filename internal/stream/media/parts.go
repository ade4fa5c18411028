package media

// A chunk that is still being made comes in parts: its head, and then one fragment at a time.

// InitOf returns the initialisation segment in a chunk's head, and the settings that it states.
func InitOf(head []byte) ([]byte, Settings, error) {
	init, _ := cutInit(head)
	settings, err := parseInit(init)
	return init, settings, err
}

// ParseFragment returns the frames of one result of Fragment. They point into it.
func ParseFragment(fragment []byte) (video, audio []Frame, err error) {
	var c Content
	err = c.addFragments(fragment)
	return c.Video, c.Audio, err
}
